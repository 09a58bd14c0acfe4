package main

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

// countedPrefix selects the counters that show which parts of the protocol a run has reached.
const countedPrefix = "kivo_shard_"

// counterRegistry keeps only plain counters. A registry calls its collectors on native goroutines, where no rewritten code may run.
type counterRegistry struct{ *prometheus.Registry }

func (run *scenario) newRegistry() counterRegistry {
	registry := counterRegistry{prometheus.NewRegistry()}
	run.registries = append(run.registries, registry)
	return registry
}

func (registry counterRegistry) Register(collector prometheus.Collector) error {
	if _, isCounter := collector.(prometheus.Counter); !isCounter {
		return nil
	}
	return registry.Registry.Register(collector)
}

func (registry counterRegistry) MustRegister(collectors ...prometheus.Collector) {
	for _, collector := range collectors {
		if err := registry.Register(collector); err != nil {
			panic(err)
		}
	}
}

// addCounters adds the counters of every node's processes to the outcome.
func (run *scenario) addCounters() {
	for _, registry := range run.registries {
		families, _ := registry.Gather() // Plain counters cannot fail.
		for _, family := range families {
			if strings.HasPrefix(family.GetName(), countedPrefix) {
				run.outcome.Counts[family.GetName()] += int(family.GetMetric()[0].GetCounter().GetValue())
			}
		}
	}
}
