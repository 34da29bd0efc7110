package dev.tideline.dataflow.layout;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Seal;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.operators.window.Windowing;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Release;

/** A window whose PARTITION BY holds a clustered column. Each stretch of keys is worked out once it is settled. */
record RangeWindows(Layout layout, Plan.Window window, Release.ByRange release) implements Feed {
    @Override
    public void into(Sink sink) {
        TableRead read = TableRead.chain(window.input(), layout).lowestFirst(release.ordinal());
        Seal seal = new RangeSeal(release, window.partition().get(release.key()), read);
        WaitingRows waiting = new WaitingRows(layout.query.budget());
        // The last split settles every key, so no row is left at the end.
        layout.exchanges.send(
                read.byMorsel(),
                OutputSpec.Form.Rows.ALL,
                true,
                Sink.of(waiting::add, sink::finish),
                splits -> seal.after(splits).ifPresent(settled -> {
                    Sink windows = new Windowing(window, layout.query.budget(), Sink.of(sink::accept, () -> {}));
                    waiting.take(settled, windows::accept);
                    windows.finish();
                }));
    }
}
