package dev.tideline.bench.targets;

import dev.tideline.bench.run.Cpus;
import dev.tideline.bench.run.Runner;
import dev.tideline.bench.run.Venue;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;

/** The parts of the table of targets. They run in this order, since killed nodes come back cold and peers need the memory. */
public enum Section {
    TAIL(study -> new Tails(study).slowAndFailing()),
    LEADER(study -> new Tails(study).slowLeader()),
    MOVING(study -> new Tails(study).moving()),
    STREAMING(study -> new Streaming(study).measure()),
    MODES(study -> new Modes(study).mix()),
    COST(study -> new Costs(study).measure()),
    LOST(study -> new LostNodes(study).measure()),
    DUCKDB(study -> new Rivals(study).duckDb()),
    CLUSTERS(study -> new Rivals(study).trinoAndSpark());

    private interface Measurement {
        void take(Study study) throws Exception;
    }

    private final Measurement measurement;

    Section(Measurement measurement) {
        this.measurement = measurement;
    }

    /** Measures these parts, or all if none is named. Returns the number of targets missed. */
    public static int measure(List<Section> chosen, Study study) throws Exception {
        long start = System.nanoTime();
        study.warmUp(study.workload(), study.effort().warmUp());
        for (Section section : chosen.isEmpty() ? EnumSet.allOf(Section.class) : EnumSet.copyOf(chosen)) {
            System.out.printf("%n[%.0f s] Measuring %s...%n", Runner.secondsSince(start), section);
            try {
                section.measurement.take(study);
            } catch (Exception failure) {
                study.scorecard().failed(section.toString(), failure);
                if (section != CLUSTERS) {
                    study.venue().revive();
                }
            }
        }
        Venue venue = study.venue();
        return study.scorecard()
                .finish(
                        "%,d rows in the largest table; %d nodes on %d cores, %s. %,d answers checked, %d wrong. It took %.0f minutes."
                                .formatted(
                                        study.workload().rows(),
                                        venue.urls().size(),
                                        venue.cores(),
                                        venue.nodeCpus() == Cpus.ALL ? "not pinned" : "pinned",
                                        study.runner().checked(),
                                        study.runner().wrong(),
                                        Runner.secondsSince(start) / 60));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
