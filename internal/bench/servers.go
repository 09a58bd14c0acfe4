package bench

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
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

// measureServerRates returns the requests per second, by kind, that the nodes at
// urls answered between start and end. It scrapes repeatedly, so that a node
// which fails or restarts during the run still counts.
func measureServerRates(ctx context.Context, urls []string, start, end time.Time) (map[string]float64, error) {
	rates := make(map[string]float64)
	previous := make(map[string]map[string]uint64)
	for next := start; len(urls) > 0 && sleepUntil(ctx, next); {
		for _, url := range urls {
			counts, err := scrapeRequestCounts(ctx, url)
			if err != nil && previous[url] == nil {
				return nil, fmt.Errorf("reading metrics from %s: %w", url, err)
			} else if err != nil {
				slog.Debug("skipping a node's metrics", "url", url, "error", err)
				continue
			}
			for kind, count := range counts {
				if last, isKnown := previous[url][kind]; isKnown && count > last {
					rates[kind] += float64(count-last) / end.Sub(start).Seconds()
				}
			}
			previous[url] = counts
		}
		if next.Equal(end) {
			break
		}
		if next = time.Now().Add(scrapePeriod); next.After(end) {
			next = end
		}
	}
	return rates, nil
}

func scrapeRequestCounts(ctx context.Context, url string) (map[string]uint64, error) {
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
	if families[requestMetric] == nil {
		return nil, fmt.Errorf("the response (%s) has no metric %s", response.Status, requestMetric)
	}
	counts := make(map[string]uint64)
	for _, metric := range families[requestMetric].GetMetric() {
		for _, label := range metric.GetLabel() {
			if label.GetName() == "kind" {
				counts[label.GetValue()] += metric.GetHistogram().GetSampleCount()
			}
		}
	}
	return counts, nil
}
