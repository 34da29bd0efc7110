package dev.tideline.dataflow.seal;

import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.roster.ScanSplits;
import dev.tideline.plan.Plan;
import java.util.List;

/** The splits of one of the scans that a seal follows. They are numbered on from one scan to the next. */
public record ScannedSplits(Plan.Scan scan, ScanSplits splits) {
    List<Segment> segmentOfEachSplit() {
        return splits.segmentOfEachSplit();
    }
}
