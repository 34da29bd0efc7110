package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.CrowdedOutException;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.spill.SpillLostException;
import dev.tideline.dataflow.host.Durations;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Readings;
import dev.tideline.dataflow.protocol.Selection;
import dev.tideline.dataflow.protocol.ShuffleInputs;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.schedule.Stalls;
import dev.tideline.dataflow.shuffle.Fetcher;
import dev.tideline.dataflow.shuffle.TaskInput;
import dev.tideline.operators.state.Room;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Gives the gateway a pass's rows, including those of pieces that were too large to be sent. Such a piece is fetched
 * whole, to disk if need be, before any of its rows is used: if its holder were lost halfway, its rows would be made
 * again in another order, and nobody could tell which had left. Then it is read back at the client's pace. From disk,
 * plain rows come back in {@link Instalments}, so that it can go on even if both the holder's copy and its own are lost.
 */
final class Downloads {
    private static final int AT_ONCE = 2;
    private static final long WAIT_FOR_ROOM = 100 * Durations.MILLISECOND;
    private static final long MOST_BYTES_AT_ONCE = 1 << 20;

    private final Query query;
    private final Pass pass;
    private final BiConsumer<TaskOutput, int[]> consumer;
    private final BiConsumer<Integer, Boolean> whenUnserved;
    private final ArrayDeque<Download> waiting = new ArrayDeque<>();
    private int active;
    private int unfinished;
    private Runnable whenAllGiven = () -> {};

    /**
     * @param consumer gets only sent rows, in order, and the splits that they count with the last of them
     * @param whenUnserved told of a holder whose piece is being made again, and whether the piece was lost
     */
    Downloads(
            Query query, Pass pass, BiConsumer<TaskOutput, int[]> consumer, BiConsumer<Integer, Boolean> whenUnserved) {
        this.query = query;
        this.whenUnserved = whenUnserved;
        this.pass = pass;
        this.consumer = consumer;
    }

    void accept(TaskOutput piece, int[] counted) {
        if (piece.content() instanceof TaskOutput.Sent) {
            consumer.accept(piece, counted);
            return;
        }
        unfinished++;
        long mostBytes = query.sizes().memory().mostReducerBytes();
        Instalments instalments =
                pass.givesPlainRows() ? Instalments.of(piece.held().bytes(), mostBytes) : Instalments.ONE;
        download(piece, false, instalments, () -> {
            consumer.accept(sent(piece.splits(), List.of()), counted);
            if (--unfinished == 0) {
                whenAllGiven.run();
            }
        });
    }

    /** Whether the workers are so far ahead that they should make no more for now. */
    boolean isBehind() {
        return waiting.size() >= query.nodeCount();
    }

    /** Call once no more pieces will come. */
    void thenRun(Runnable whenDone) {
        whenAllGiven = whenDone;
        if (unfinished == 0) {
            whenDone.run();
        }
    }

    private void download(TaskOutput piece, boolean remade, Instalments instalments, Runnable whenGiven) {
        waiting.add(new Download(piece, remade, instalments, whenGiven));
        startMore();
    }

    private void startMore() {
        while (active < AT_ONCE && !waiting.isEmpty()) {
            active++;
            waiting.poll().fetch();
        }
    }

    private static TaskOutput sent(int[] splits, List<Batch> batches) {
        return new TaskOutput(splits, new TaskOutput.Sent(batches), Readings.NONE);
    }

    /** A piece that is made again. It knows nothing of the download that it replaces, whose pages no budget counts any more. */
    private final class Remake {
        private final Instalments instalments;
        private final Runnable whenGiven;
        private int toGive = 1;

        Remake(Instalments instalments, Runnable whenGiven) {
            this.instalments = instalments;
            this.whenGiven = whenGiven;
        }

        void give(TaskOutput part) {
            if (part.content() instanceof TaskOutput.Sent(List<Batch> rows)) {
                consumer.accept(
                        sent(
                                part.splits(),
                                rows.stream().map(instalments::withoutGiven).toList()),
                        Room.NO_INTS);
            } else {
                toGive++;
                download(part, true, instalments, this::gaveOne);
            }
        }

        void gaveOne() {
            if (--toGive == 0) {
                whenGiven.run();
            }
        }
    }

    private final class Download implements Fetcher.Client, Stalls.Client {
        private final TaskOutput piece;
        private final Runnable whenGiven;
        private final boolean remade;
        private Stalls stalls;
        private TaskInput input;
        private Fetcher fetcher;
        private Instalments instalments;
        private RevocableMemory readAhead;
        private MemoryBudget budget;

        /** Of the instalment that is due. */
        private long givenRows;

        Download(TaskOutput piece, boolean remade, Instalments instalments, Runnable whenGiven) {
            this.instalments = instalments;
            this.remade = remade;
            this.piece = piece;
            this.whenGiven = whenGiven;
        }

        void fetch() {
            stalls = new Stalls(query.jobs(), query.id(), query.options().hedging(), this);
            input = new TaskInput(
                    query.host(),
                    query.budgetForCopies(),
                    new Selection.All(),
                    shuffled().keys(),
                    1);
            if (instalments.count() > 1) {
                input.markBy(instalments::marked, instalments.count());
            }
            budget = query.budget().child();
            readAhead = budget.revocable();
            fetcher = new Fetcher(query.fetchRequests(), query.id(), query.ageNanos(), input, this);
            int holder = piece.held().node();
            // A piece that was made again on such a node had nowhere else to go.
            if (!remade
                    && givenRows == 0
                    && (query.health().isDown(holder)
                            || query.health().throttledFor(query.ageNanos()).contains(holder)
                            || query.failedHolders().nodes().contains(holder))) {
                unserved(List.of(piece.held().id()), query.health().isDown(holder));
            } else {
                fetcher.need(shuffled().inputs());
            }
        }

        @Override
        public ShuffleInputs shuffled() {
            return new ShuffleInputs(
                    Map.of(Job.UNPLANNED, List.of(piece.held().located(0, false))), Map.of(Job.UNPLANNED, List.of()));
        }

        @Override
        public long queryAgeNanos() {
            return query.ageNanos();
        }

        @Override
        public void stalled(List<Long> pieces, boolean gone) {
            if (query.isOver()) {
                stop();
            } else {
                stalls.report(pieces, gone);
            }
        }

        @Override
        public void unserved(List<Long> pieces, boolean lost) {
            if (givenRows > 0 && !lost) {
                return;
            }
            stop();
            if (givenRows > 0) {
                // Made again, its rows could come in another order. Only starting over can tell which have left.
                query.later(() -> {
                    throw new SpillLostException(
                            new IOException("a part of the result is damaged, and its other copy lost"));
                });
                return;
            }
            query.failedHolders().addIfAffordable(piece.held().node());
            Remake remake = new Remake(instalments, whenGiven);
            query.decide(() -> {
                pass.redo(piece.splits(), piece.held().node(), lost, remake::give, remake::gaveOne);
                whenUnserved.accept(piece.held().node(), lost);
                makeWay();
            });
        }

        @Override
        public void gaveUp() {
            // The piece has just been reported as gone.
        }

        @Override
        public void failed(Throwable failure) {
            stop();
            if (failure instanceof CrowdedOutException) {
                // Its holder keeps the piece until there is room here.
                query.decideAfter(WAIT_FOR_ROOM, this::fetch);
            } else {
                query.recovery().fail(Errors.forClient(query.id().toString(), failure));
            }
        }

        @Override
        public void fetched() {
            stalls.stop();
            if (!input.hasSpilled() && instalments.given() == 0 && givenRows == 0) {
                // In memory nothing can be lost, and the rows may as well keep their order.
                instalments = Instalments.ONE;
            }
            giveLater(null, 0);
        }

        /** On the strand. It reads the instalment whole if it can, since then no damage can be found halfway through giving it. */
        private Iterator<Batch> due() {
            if (instalments.count() == 1) {
                return input.slices(false).getFirst().get(Job.UNPLANNED).iterator();
            }
            Iterator<Batch> stored =
                    input.marked(instalments.due()).get(Job.UNPLANNED).iterator();
            List<Batch> read = new ArrayList<>();
            for (long bytes = 0; bytes < query.sizes().memory().mostReducerBytes() && stored.hasNext(); ) {
                read.add(stored.next());
                readAhead.resize(bytes += Batches.rowBytes(read.getLast()));
            }
            Iterator<Batch> first = read.iterator();
            return new Iterator<>() {
                @Override
                public boolean hasNext() {
                    return first.hasNext() || stored.hasNext();
                }

                @Override
                public Batch next() {
                    return Instalments.unmarked((first.hasNext() ? first : stored).next());
                }
            };
        }

        /** @param rows null at the start of an instalment */
        private void giveLater(Iterator<Batch> rows, long position) {
            query.whenThereIsRoom(() -> {
                try {
                    give(rows == null ? due() : rows, position);
                } catch (SpillLostException damaged) {
                    // The holder has the same rows in the same order.
                    query.decide(() -> {
                        stop();
                        fetch();
                    });
                }
            });
        }

        /** On the strand. Rows before {@link #givenRows} left before the gateway's copy was found damaged. */
        private void give(Iterator<Batch> rows, long from) {
            List<Batch> batches = new ArrayList<>();
            long position = from;
            for (long room = Math.min(query.sizes().mostBytesUnasked(), MOST_BYTES_AT_ONCE);
                    room > 0 && rows.hasNext(); ) {
                Batch batch = rows.next();
                int given = Math.clamp(givenRows - position, 0, batch.size());
                if (given < batch.size()) {
                    batches.add(Batches.slice(batch, given, batch.size() - given));
                }
                position += batch.size();
                room -= Batches.bytes(batch);
            }
            long end = position;
            boolean more = rows.hasNext();
            query.decide(() -> {
                givenRows = Math.max(givenRows, end);
                query.progressed();
                consumer.accept(sent(Room.NO_INTS, batches), Room.NO_INTS);
                if (!more) {
                    instalments = instalments.next();
                    givenRows = 0;
                }
                if (!instalments.areAllGiven() && !pass.isRollCall()) {
                    giveLater(more ? rows : null, more ? end : 0);
                } else {
                    stop();
                    whenGiven.run();
                    makeWay();
                }
            });
        }

        private void stop() {
            stalls.stop();
            fetcher.stop();
            input.close();
            budget.close();
        }

        private void makeWay() {
            active--;
            startMore();
        }
    }
}
