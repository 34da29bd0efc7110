package dev.tideline.server.console;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.gateway.Progress;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.Recurrence;
import dev.tideline.server.session.BoundsReport;
import dev.tideline.server.session.Client;
import dev.tideline.server.session.Interruption;
import dev.tideline.server.session.Rows;
import dev.tideline.server.wire.Memento;
import dev.tideline.server.wire.WireMessage;
import dev.tideline.sql.Statement.CopyFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The page, as a session's client. It is sent one JSON object a line, whose one key says what the news is. */
final class Browser implements Client {
    private static final long REPORT_NANOS = Duration.ofMillis(80).toNanos();
    private static final int MOST_READS = 4;

    /** @param omitted how many more scans and shuffles there are */
    private record Report(List<Progress.Read> reads, int omitted, long rows, BoundsReport bounds, boolean queued) {}

    private final OutputStream out;
    private Supplier<Progress> progress = () -> new Progress(List.of());
    private Supplier<BoundsReport> bounds = () -> BoundsReport.NOTHING;
    private long rows;
    private long reportedAt = System.nanoTime() - REPORT_NANOS;
    private boolean gone;
    private boolean queued;
    private boolean wantsTickets;
    private Optional<QueryTicket> brought;
    private Optional<Rows> returned = Optional.empty();

    /** @param ticket as it was sent to the page, if that has lost its node in the middle of this script */
    Browser(OutputStream out, Optional<String> ticket) {
        this.brought = ticket.map(Browser::readTicket);
        this.out = out;
    }

    void follow(Supplier<Progress> statement, Supplier<BoundsReport> itsBounds) {
        progress = statement;
        bounds = itsBounds;
        queued = false;
        rows = 0;
    }

    /** Several queries would share a transaction, which no ticket covers. */
    void giveTickets(boolean hasOneQuery) {
        wantsTickets = hasOneQuery;
    }

    @Override
    public boolean wantsTickets() {
        return wantsTickets;
    }

    /** The page keeps only the first rows, so it can join two runs only if they give the same ones. */
    @Override
    public void ticket(QueryTicket ticket, Recurrence recurrence) {
        if (ticket.isSigned() && recurrence == Recurrence.SAME_ROWS) {
            send(
                    "ticket",
                    Base64.getEncoder()
                            .encodeToString(new Memento.ReadBegun(ticket, recurrence, 0)
                                    .message()
                                    .body()));
        }
    }

    @Override
    public Optional<QueryTicket> takeTicket() {
        Optional<QueryTicket> taken = brought;
        brought = Optional.empty();
        return taken;
    }

    private static QueryTicket readTicket(String text) {
        if (Memento.read(new WireMessage(Memento.TYPE, Base64.getDecoder().decode(text)))
                        instanceof Memento.ReadBegun read
                && read.ticket() != null) {
            return read.ticket().fromOutside();
        }
        throw new IllegalArgumentException("no ticket");
    }

    void stopIfGone() {
        if (gone) {
            throw new SqlException(SqlState.CANCELLED, "canceling statement because its client has gone");
        }
    }

    @Override
    public void queued() {
        queued = true;
    }

    @Override
    public void running(Supplier<Progress> query) {
        queued = false;
        progress = query;
    }

    void count(int more) {
        rows += more;
    }

    void send(String kind, Object news) {
        try {
            out.write(Console.JSON.writeValueAsBytes(Map.of(kind, news)));
            out.write('\n');
            out.flush();
        } catch (IOException closed) {
            gone = true;
        }
    }

    /** @param offset its place in the editor's text, or -1 */
    void fail(SqlException error, int offset) {
        report();
        send("error", Map.of("code", error.state().code(), "message", error.getMessage(), "offset", offset));
    }

    /** Of many reads, it sends those that are still owed something. */
    void report() {
        List<Progress.Read> all = progress.get().reads().stream()
                .filter(read -> read.splits().length > 0 || !read.delays().isEmpty())
                .toList();
        List<Progress.Read> chosen = all.stream()
                .sorted(Comparator.comparing(
                                (Progress.Read read) -> read.delays().isEmpty())
                        .thenComparing(read -> read.partitionsCounted() == read.splits().length))
                .limit(MOST_READS)
                .sorted(Comparator.comparingInt(all::indexOf))
                .toList();
        send("progress", new Report(chosen, all.size() - chosen.size(), rows, bounds.get(), queued));
        reportedAt = System.nanoTime();
    }

    /** Reports also find out that the page has been closed, or has cancelled. */
    @Override
    public void flushRows() {
        if (System.nanoTime() - reportedAt >= REPORT_NANOS) {
            report();
        }
    }

    @Override
    public void notice(String message) {
        send("notice", message);
    }

    @Override
    public boolean hasGone() {
        return gone;
    }

    @Override
    public InputStream copyIn(int columns, boolean binary, Interruption interruption) {
        throw SqlException.notSupported("COPY in the console");
    }

    @Override
    public long copyOut(Rows result, CopyFormat format) {
        throw SqlException.notSupported("COPY in the console");
    }

    @Override
    public void returned(Rows changed) {
        returned = Optional.of(changed);
    }

    /** Those of the statement that has just run, if it has a RETURNING. */
    Optional<Rows> takeReturned() {
        Optional<Rows> taken = returned;
        returned = Optional.empty();
        return taken;
    }
}
