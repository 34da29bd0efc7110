package dev.tideline.proofs.plan;

import dev.tideline.dataflow.protocol.Readings;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.schedule.Ledger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Sends outputs that overlap, repeat, get lost and overtake each other up random trees of real {@link Ledger}s, and
 * writes down every decision for the ledger of Outputs.v to repeat.
 */
final class LedgerTraces {
    static final int TREES = 60;

    private static final int MOST_SPLITS = 12;
    private static final int MOST_ROUNDS = 6;
    private static final TaskOutput.Content NO_ROWS = new TaskOutput.Sent(List.of());

    private final Random random;
    private final boolean idempotent;
    private final List<String> goals = new ArrayList<>();

    private LedgerTraces(int seed) {
        this.random = new Random(seed);
        this.idempotent = seed % 2 == 0;
    }

    /** A Coq file that compiles only if both ledgers decide alike. */
    static String asCoq() {
        StringBuilder source = new StringBuilder("From Tideline Require Import Outputs.\n");
        for (int seed = 0; seed < TREES; seed++) {
            LedgerTraces tree = new LedgerTraces(seed);
            tree.accepted(IntStream.rangeClosed(0, seed % MOST_SPLITS).boxed().toList(), seed / 2 % 3);
            tree.goals.forEach(source::append);
        }
        return source.toString();
    }

    /** The outputs that a ledger for these splits accepts, with so many levels of relays beneath it. */
    private List<TaskOutput> accepted(List<Integer> job, int levels) {
        Ledger ledger = new Ledger(job.size(), idempotent);
        List<TaskOutput> accepted = new ArrayList<>();
        List<String> offers = new ArrayList<>();
        List<String> decisions = new ArrayList<>();
        for (int round = 0; round < MOST_ROUNDS && !ledger.isComplete(); round++) {
            List<Integer> missing =
                    job.stream().filter(split -> !ledger.isCounted(split)).toList();
            for (TaskOutput output : overBadNetwork(attempts(job, missing, levels))) {
                int[] counted = ledger.offer(output.splits());
                if (counted.length > 0) {
                    accepted.add(output);
                }
                offers.add(text(output.splits()));
                decisions.add("(%s, (%d)%%Z, %s)".formatted(text(counted), ledger.missing(), ledger.isComplete()));
            }
        }
        goals.add(CoqText.agreement(
                "replay %s (opened %s) %s".formatted(idempotent, CoqText.list(job), CoqText.list(offers)),
                CoqText.list(decisions)));
        return accepted;
    }

    /** One attempt at some missing splits, and a rival that takes no notice of what has been counted. */
    private List<TaskOutput> attempts(List<Integer> job, List<Integer> missing, int levels) {
        List<TaskOutput> outputs = new ArrayList<>();
        for (List<Integer> share : List.of(someOf(missing), someOf(job))) {
            outputs.addAll(levels == 0 ? List.of(fromWorker(share)) : passedUp(accepted(share, levels - 1)));
        }
        return outputs;
    }

    private static TaskOutput fromWorker(List<Integer> splits) {
        return new TaskOutput(splits.stream().mapToInt(Integer::intValue).toArray(), NO_ROWS, Readings.NONE);
    }

    /** As a relay does it: a few at a time, joined and packed. */
    private List<TaskOutput> passedUp(List<TaskOutput> gathered) {
        List<TaskOutput> passed = new ArrayList<>();
        for (int from = 0, to; from < gathered.size(); from = to) {
            to = random.nextInt(from, gathered.size()) + 1;
            List<TaskOutput> batch = gathered.subList(from, to);
            TaskOutput joined = TaskOutput.together(batch, NO_ROWS).packed().unpacked(Integer.MAX_VALUE);
            String covers = CoqText.list(
                    batch.stream().map(output -> text(output.splits())).toList());
            goals.add(CoqText.agreement(
                    "filter (fun split => member split (union %s)) (seq 0 %d)".formatted(covers, MOST_SPLITS),
                    text(splits(joined).sorted().toArray())));
            passed.add(joined);
        }
        return passed;
    }

    private List<TaskOutput> overBadNetwork(List<TaskOutput> outputs) {
        List<TaskOutput> arriving = new ArrayList<>();
        for (TaskOutput output : outputs) {
            int copies = switch (random.nextInt(8)) {
                case 0 -> 0;
                case 1 -> 2;
                default -> 1;
            };
            arriving.addAll(Collections.nCopies(copies, output));
        }
        Collections.shuffle(arriving, random);
        return arriving;
    }

    private List<Integer> someOf(List<Integer> splits) {
        List<Integer> shuffled = new ArrayList<>(splits);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(splits.size(), 1 + random.nextInt(splits.size() + 1)));
    }

    private static IntStream splits(TaskOutput output) {
        return Arrays.stream(output.splits());
    }

    private static String text(int[] splits) {
        return CoqText.list(Arrays.stream(splits).boxed().toList());
    }
}
