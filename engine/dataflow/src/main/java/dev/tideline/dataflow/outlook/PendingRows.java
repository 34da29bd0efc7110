package dev.tideline.dataflow.outlook;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Sink;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.frontier.BoxValue;
import dev.tideline.dataflow.roster.ScanSplits;
import dev.tideline.operators.Operator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Follows one run of a query, and describes by boxes the rows that each step has yet to give. It starts from the zone
 * maps of the splits that are unmerged, adds what the gateway's groupings and sorts hold, and so works up to the result.
 * Where it cannot follow a step, it takes that step to have all its rows still to give. Lives on the strand.
 */
public final class PendingRows {
    /** A step that holds more rows than this is not looked into. */
    private static final int MOST_ROWS = 1 << 13;

    /** Each row is boxed, with a copy of its texts, and no budget is charged. */
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 256;

    private static final int MOST_PARTNERS = 1 << 16;

    /** Which splits of a scan have had their rows given to the gateway's operators. */
    public static final class Merged {
        private final ScanSplits splits;
        private final BitSet merged = new BitSet();
        private boolean someInPart;

        private Merged(ScanSplits splits) {
            this.splits = splits;
        }

        /** Call after each piece. A large one comes in parts, and only the last of those counts its splits. */
        public void add(int[] counted) {
            someInPart |= counted.length == 0;
            for (int split : counted) {
                merged.set(split);
            }
        }
    }

    private final PhysicalNode root;
    private final AllRows all;

    // By the id of the node.
    private final Map<Integer, Tap> taps = new HashMap<>();
    private final Map<Integer, Operator> operators = new HashMap<>();
    private final Map<Integer, Merged> scans = new HashMap<>();
    private final Map<Integer, RightSide> partners = new HashMap<>();
    private final Set<Integer> rightInputs = new HashSet<>();
    private final Set<Integer> subtotals = new HashSet<>();

    private PendingRows(PhysicalNode root, Snapshot snapshot) {
        this.root = root;
        this.all = new AllRows(snapshot);
        root.subtree().stream()
                .filter(node -> node.operation() instanceof Operation.Join)
                .forEach(join -> rightInputs.add(rightInput(join).id()));
    }

    /** Empty if the gateway holds nothing back that could be told of. */
    public static Optional<PendingRows> of(PhysicalNode root, Snapshot snapshot) {
        boolean holdsBack = root.subtree().stream()
                .filter(PhysicalNode::isOnGateway)
                .anyMatch(node -> node.operation() instanceof Operation.Sort || holdsValues(node));
        return holdsBack ? Optional.of(new PendingRows(root, snapshot)) : Optional.empty();
    }

    /** Where a node on the gateway is to send its rows. */
    public Sink leaving(PhysicalNode node, Sink out) {
        Tap tap = new Tap(rightInputs.contains(node.id()) ? MOST_PARTNERS : 0, out);
        taps.put(node.id(), tap);
        return tap;
    }

    public void follow(PhysicalNode node, Operator operator) {
        operators.put(node.id(), operator);
    }

    /** For a scan whose stage sends all that a split adds straight to the gateway, in one pass. */
    public Merged follow(int scan, ScanSplits splits) {
        Merged merged = new Merged(splits);
        scans.put(scan, merged);
        return merged;
    }

    List<RowBox> result() {
        return toCome(root);
    }

    /** Where one column lies, in the rows that a node has yet to give. */
    public Range toCome(PhysicalNode node, int column) {
        return RowBox.hull(toCome(node), column);
    }

    List<RowBox> toCome(PhysicalNode node) {
        Tap tap = taps.get(node.id());
        return tap != null && tap.isFinished() ? List.of() : followed(node).orElseGet(() -> all.of(node));
    }

    private Optional<List<RowBox>> followed(PhysicalNode node) {
        return switch (node.operation()) {
            case Operation.Scan scan ->
                Optional.ofNullable(scans.get(node.id())).map(merged -> unmerged(scan, merged));
            case Operation.Filter(var step) ->
                Optional.of(RangeEvaluator.filter(toCome(node.input()), step.condition()));
            case Operation.Project(var step) ->
                Optional.of(RangeEvaluator.project(toCome(node.input()), step.expressions()));
            case Operation.Union _ -> {
                List<RowBox> boxes = new ArrayList<>();
                for (int index = 0; index < node.inputs().size(); index++) {
                    Integer branch = index;
                    toCome(node.inputs().get(index)).forEach(box -> boxes.add(box.from(branch)));
                }
                yield Optional.of(boxes);
            }
            case Operation.Exchange exchange when node.isOnGateway() -> gathered(node, exchange.form());
            case Operation.Join join -> joined(node, join);
            case Operation.Aggregate grouping
            when grouping.step() instanceof Plan.Aggregate step ->
                held(node).map(merged -> grouped(node, step, merged));
            case Operation.Sort sort -> held(node).map(rows -> sorted(node, sort.step(), rows));
            case Operation.Limit(var step)
            when node.isOnGateway() -> Optional.of(Standings.limited(step, toCome(node.input())));
            default -> Optional.empty();
        };
    }

    private static List<RowBox> unmerged(Operation.Scan scan, Merged progress) {
        Table table = scan.scan().table();
        List<Integer> ordinals = scan.scan().ordinals();
        Optional<RowBox.Scheme> scheme = Optional.of(table.partitionKey())
                .filter(key -> !key.isEmpty() && ordinals.containsAll(key))
                .map(key ->
                        new RowBox.Scheme(key.stream().map(ordinals::indexOf).toList(), table.partitions()));
        List<RowBox> boxes = new ArrayList<>();
        progress.splits.forEachUnread(progress.merged, (partition, statistics, least, most) -> {
            List<Range> columns = ordinals.stream()
                    .map(ordinal -> BoxValue.ordered(
                            Range.of(statistics.apply(ordinal)),
                            table.column(ordinal).type()))
                    .toList();
            RowBox box = RowBox.of(columns, progress.someInPart ? 0 : least, most);
            boxes.add(box.in(
                    scheme.filter(_ -> partition != Segment.FRESH).map(how -> new RowBox.Partition(how, partition))));
        });
        List<Expression> scanned = Expressions.references(scan.scan().columns());
        return RangeEvaluator.project(
                RangeEvaluator.filter(boxes, scan.condition()),
                scan.kept().stream().map(scanned::get).toList());
    }

    private Optional<List<RowBox>> gathered(PhysicalNode exchange, OutputForm form) {
        if (form instanceof OutputForm.States) {
            return Optional.empty();
        }
        List<RowBox> sent = toCome(exchange.input());
        boolean sendsAll = form instanceof OutputForm.Partials || form.equals(OutputForm.Rows.ALL);
        return Optional.of(sendsAll ? sent : sent.stream().map(RowBox::perhaps).toList());
    }

    private List<RowBox> grouped(PhysicalNode node, Plan.Aggregate step, List<Batch> merged) {
        Subtotals.beneath(node, step).ifPresent(inner -> subtotals.add(inner.id()));
        return subtotals.contains(node.id()) && given(node) == 0
                ? OpenGroups.inParts(step, merged, toCome(node.input()))
                : OpenGroups.of(step, merged, toCome(node.input()), given(node) > 0);
    }

    /** A join on the gateway may hold left rows back, so it is followed only until it is given some. */
    private Optional<List<RowBox>> joined(PhysicalNode node, Operation.Join join) {
        boolean byLeftRow = join.step().kind() != JoinKind.FULL
                && (join.method() == Operation.Join.Method.BROADCAST
                        || join.method() == Operation.Join.Method.ON_GATEWAY && given(node.input()) == 0);
        return Optional.ofNullable(taps.get(rightInput(node).id()))
                .filter(_ -> byLeftRow)
                .flatMap(Tap::whole)
                .filter(rows -> partners.containsKey(node.id()) || areSmall(rows))
                .map(rows -> partners.computeIfAbsent(node.id(), _ -> new RightSide(join.step(), rows)))
                .map(right -> right.joined(toCome(node.input())));
    }

    private List<RowBox> sorted(PhysicalNode node, Plan.Sort step, List<Batch> held) {
        List<RowBox> rows = new ArrayList<>();
        toCome(node.input()).forEach(box -> rows.add(box.from("unsorted")));
        Map<List<Object>, Integer> copies = new HashMap<>();
        for (Batch batch : held) {
            for (int index = 0; index < batch.size(); index++) {
                List<Object> row = batch.row(index);
                List<Object> identity = List.of(row, copies.merge(row, 1, Integer::sum));
                rows.add(RowBox.named(
                        "row", identity, row.stream().map(Range::exactly).toList(), true));
            }
        }
        return Standings.of(step, rows, given(node));
    }

    private Optional<List<Batch>> held(PhysicalNode node) {
        return Optional.ofNullable(operators.get(node.id()))
                .flatMap(operator -> operator.peek(MOST_ROWS))
                .filter(PendingRows::areSmall);
    }

    private static boolean areSmall(List<Batch> rows) {
        return Batches.writtenOutBytes(rows) <= MAX_BYTES;
    }

    private long given(PhysicalNode node) {
        return taps.get(node.id()).rows();
    }

    private static boolean holdsValues(PhysicalNode node) {
        return node.operation() instanceof Operation.Aggregate grouping
                && grouping.step() instanceof Plan.Aggregate step
                && !step.calls().isEmpty();
    }

    /** If it is broadcast, the node on the gateway that gives it. */
    private static PhysicalNode rightInput(PhysicalNode join) {
        PhysicalNode right = join.inputs().getLast();
        return right.isOnGateway() || right.inputs().isEmpty() ? right : right.input();
    }
}
