package dev.tideline.dataflow.layout;

import dev.tideline.columns.Sink;
import dev.tideline.columns.table.Segment;
import dev.tideline.dataflow.gateway.EdgeGathering;
import dev.tideline.dataflow.gateway.Lookup;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.PartitionKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A join in a recursion's step whose edges are too many to gather, so the found rows go to them instead.
 *
 * @param above the filters and projections over the join, lowest first, which the workers do too
 * @param branches the table reads whose union is the join's right side
 */
record LookupJoin(Layout layout, Certificate step, List<Plan> above, List<Plan> branches) {

    static Optional<LookupJoin> match(Layout layout, Certificate top) {
        List<Plan> above = new ArrayList<>();
        Certificate step = top;
        for (; isRowByRow(step.plan()); step = Layout.input(step)) {
            above.addFirst(step.plan());
        }
        if (!(step.plan() instanceof Plan.Join join
                && join.kind() == JoinKind.INNER
                && !join.keys().isEmpty()
                && layout.recursions.readsFound(join.left()))) {
            return Optional.empty();
        }
        List<Plan> branches = branches(join.right()).toList();
        if (!branches.stream().allMatch(LookupJoin::readsOneTable)) {
            return Optional.empty();
        }
        // Counted, not estimated: a guess that was too low would overfill the gateway.
        long storedRows = branches.stream()
                .flatMap(branch -> TableRead.chain(branch, layout).segments().stream())
                .mapToLong(Segment::rows)
                .sum();
        return storedRows > layout.query.sizes().mostGatheredEdges()
                ? Optional.of(new LookupJoin(layout, step, above, branches))
                : Optional.empty();
    }

    /** The loop is told of each lookup, since it must drive them and wait for them. */
    Feed place(boolean early, Consumer<Lookup> onLookup, Runnable onNews) {
        Feed found = layout.gather(Layout.input(step), early);
        return sink -> {
            List<Lookup> lookups = new ArrayList<>();
            for (Plan branch : branches) {
                TableRead read = TableRead.chain(branch, layout);
                if (!read.segments().isEmpty()) {
                    lookups.add(lookup(branch, read, Sink.of(sink::accept, () -> {}), onNews));
                }
            }
            lookups.forEach(onLookup.andThen(Lookup::callRoll));
            found.into(Sink.of(batch -> lookups.forEach(lookup -> lookup.accept(batch)), () -> {
                lookups.forEach(Lookup::finish);
                sink.finish();
            }));
        };
    }

    private Lookup lookup(Plan branch, TableRead read, Sink sink, Runnable onNews) {
        Pipeline edges = sites(read);
        // The layout counts the rows of the top step, so each step here is counted as it enters the next.
        Plan fragment = turnedRound(read.fragment());
        for (Plan next : above) {
            fragment = Plans.withInputs(
                    next, List.of(layout.analysis.giving(next.inputs().getFirst(), fragment)));
        }
        Sink joined = sink;
        for (Plan next : above.reversed()) {
            joined = layout.analysis.leaving(next.inputs().getFirst(), Layout.rowByRow(next, joined));
        }
        Lookup.Route route = new Lookup.Route(
                edges,
                fragment,
                partitionKey(branch),
                read.source().scan().table().partitions());
        layout.query.note(Tactic.LOOKUP);
        return new Lookup(layout.query, route, new EdgeGathering(layout.query, edges, join(), joined), sink, onNews);
    }

    /** The same join with the edges on its left, where a scan can drop those that no found row asks for. */
    private Plan turnedRound(Plan edges) {
        Plan.Join join = join();
        int foundWidth = Plans.width(join.left());
        int edgeWidth = Plans.width(edges);
        Plan partners = new Plan.RemoteSource(Job.PARTNERS, join.left().columns());
        Plan turned = Plans.withInputs(Plans.turnedRound(JoinKind.INNER, join), List.of(edges, partners));
        List<Integer> order = new ArrayList<>(Plans.positions(edgeWidth, edgeWidth + foundWidth));
        order.addAll(Plans.positions(0, edgeWidth));
        return Plans.select(turned, order);
    }

    /** The found rows' columns that the join equates with the table's partition key, if it does so with all of it. */
    private Optional<List<Integer>> partitionKey(Plan branch) {
        Map<Integer, Integer> partners = new HashMap<>();
        join().keys().forEach(key -> partners.put(key.right(), key.left()));
        return PartitionKeys.of(branch)
                .filter(partners.keySet()::containsAll)
                .map(columns -> columns.stream().map(partners::get).toList());
    }

    /** Morsels of one partition that share their replicas make one split, so that they share its found rows. */
    private Pipeline sites(TableRead read) {
        record Home(int partition, List<Integer> replicas) {}
        Pipeline morsels = read.byMorsel();
        Map<Home, SplitData.Scan> open = new HashMap<>();
        List<Split> sites = new ArrayList<>();
        for (Split split : morsels.scanSplits()) {
            SplitData.Scan morsel = (SplitData.Scan) split.work();
            Home home = new Home(morsel.partition(), split.replicas());
            SplitData.Scan site = open.get(home);
            if (site == null
                    || site.weight() + morsel.weight() > layout.query.sizes().mostSplitRows()) {
                site = new SplitData.Scan(morsel.partition(), new ArrayList<>());
                open.put(home, site);
                sites.add(new Split(site, split.replicas()));
            }
            site.morsels().addAll(morsel.morsels());
        }
        return new Pipeline(morsels.source(), sites, morsels.fragment(), List.of());
    }

    private Plan.Join join() {
        return (Plan.Join) step.plan();
    }

    /** Looks through unions, as in an undirected graph's two directions. */
    private static Stream<Plan> branches(Plan plan) {
        if (plan instanceof Plan.Union) {
            return plan.inputs().stream().flatMap(LookupJoin::branches);
        }
        return isRowByRow(plan)
                ? branches(plan.inputs().getFirst()).map(branch -> Plans.mapInputs(plan, _ -> branch))
                : Stream.of(plan);
    }

    private static boolean readsOneTable(Plan plan) {
        return plan instanceof Plan.Scan
                || isRowByRow(plan) && readsOneTable(plan.inputs().getFirst());
    }

    private static boolean isRowByRow(Plan plan) {
        return plan instanceof Plan.Filter || plan instanceof Plan.Project;
    }
}
