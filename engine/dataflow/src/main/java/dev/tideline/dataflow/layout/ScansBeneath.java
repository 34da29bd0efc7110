package dev.tideline.dataflow.layout;

import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.roster.ScanSplits;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Release;
import dev.tideline.plan.certify.OverGroups;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The range seal of a grouping over unions and joins. It takes their layout as it finds it, so it slows no join down. */
final class ScansBeneath {
    private ScansBeneath() {}

    /** Empty unless each split is part of one segment, and gives all its rows in one pass. A broadcast keeps that so. */
    static Optional<RangeSeal> seal(Plan.Grouped step, Release.ByRanges release, Placed input) {
        List<Plan.Scan> scans = OverGroups.scansOfKeys(step.input());
        if (!input.isAllSpread() || input.pipelines().size() != scans.size()) {
            return Optional.empty();
        }
        List<RangeSeal.Scanned> scanned = new ArrayList<>();
        for (int index = 0; index < scans.size(); index++) {
            Pipeline pipeline = input.pipelines().get(index);
            if (!(pipeline.source() instanceof Job.Source.Table table
                    && table.scan().equals(scans.get(index))
                    && table.neighbours().isEmpty()
                    && pipeline.inputs().stream().noneMatch(Pipeline.Input::piecemeal)
                    && pipeline.scanSplits() instanceof ScanSplits splits)) {
                return Optional.empty();
            }
            scanned.add(new RangeSeal.Scanned(release.scans().get(index), table.scan(), splits.segmentOfEachSplit()));
        }
        return Optional.of(new RangeSeal(release.scans().getFirst().key(), scanned));
    }
}
