package dev.tideline.dataflow.layout;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.protocol.Output;
import dev.tideline.operators.window.Windowing;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certify.PartitionKeys;
import java.util.List;

/**
 * A window whose PARTITION BY holds the partition key. A partition that is one unit of work is done where it
 * lies. Any other is done on the gateway, as soon as all of it has come.
 */
record PartitionWindows(Layout layout, Plan.Window window) {
    Placed place() {
        PartitionRead read = PartitionRead.of(window.input(), layout);
        Placed local = Placed.spread(read.whole().then(rows -> Plans.withInputs(window, List.of(rows))));
        return read.scattered().segments().isEmpty() ? local : local.plus(Placed.onGateway(sealed(read.scattered())));
    }

    private Feed sealed(TableRead read) {
        return sink -> {
            PartitionSeal seal = new PartitionSeal(
                    read.source().scan().table(),
                    PartitionKeys.of(window.input()).orElseThrow(),
                    read.segmentOfEachMorsel(),
                    () -> new Windowing(window, layout.query.budget(), Sink.of(sink::accept, () -> {})));
            layout.exchanges.send(
                    read.byMorsel(), Output.Form.Rows.ALL, true, Sink.of(seal::add, sink::finish), seal::merged);
        };
    }
}
