package bench

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	// requestMetric is a histogram of the client requests that a node answered, with one label for their kind.
	requestMetric = "kivo_shard_request_duration_seconds"
	scrapeTimeout = 2 * time.Second
	scrapePeriod  = time.Second
)

// Counters maps "METRIC" or "METRIC:LABEL_VALUE" to the value of a counter, or to the sample count of a histogram.
type Counters map[string]float64

func (c Counters) add(other Counters) {
	for name, value := range other {
		c[name] += value
	}
}

func (c Counters) keepMaximum(other Counters) {
	for name, value := range other {
		c[name] = max(c[name], value)
	}
}

// MeasureNodeCounters returns how much the counters of the node at url grew between start and end.
// It scrapes repeatedly, so that a node which fails or restarts during the run still counts.
func MeasureNodeCounters(ctx context.Context, url string, start, end time.Time) (Counters, error) {
	growth := make(Counters)
	var previous Counters
	for next := start; sleepUntil(ctx, next); {
		if current, err := ScrapeCounters(ctx, url); err != nil {
			slog.Debug("skipping a node's metrics", "url", url, "error", err)
		} else {
			for name, value := range current {
				if previous != nil && value > previous[name] {
					growth[name] += value - previous[name]
				}
			}
			previous = current
		}
		if next.Equal(end) {
			break
		}
		if next = time.Now().Add(scrapePeriod); next.After(end) {
			next = end
		}
	}
	if previous == nil {
		return nil, fmt.Errorf("the metrics at %s were not readable during the measurement", url)
	}
	return growth, nil
}

// ScrapeCounters returns the counters above 0 of the metrics endpoint at url.
func ScrapeCounters(ctx context.Context, url string) (Counters, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	query, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(query)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, err
	}
	counters := make(Counters)
	for familyName, family := range families {
		if !strings.HasPrefix(familyName, "kivo_") {
			continue
		}
		for _, metric := range family.GetMetric() {
			parts := []string{familyName}
			for _, label := range metric.GetLabel() {
				parts = append(parts, label.GetValue())
			}
			if value := metric.GetCounter().GetValue() + float64(metric.GetHistogram().GetSampleCount()); value > 0 {
				counters[strings.Join(parts, ":")] = value
			}
		}
	}
	return counters, nil
}
