package dev.tideline.server.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Zone;
import dev.tideline.server.copy.RecordWriter;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.Recurrence;
import dev.tideline.server.session.BoundsReport;
import dev.tideline.server.session.Client;
import dev.tideline.server.session.Interruption;
import dev.tideline.server.session.Repeats;
import dev.tideline.server.session.RowEncoding;
import dev.tideline.server.session.Rows;
import dev.tideline.sql.Statement.CopyFormat;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Sends results. Rows gather in the buffer only while the next ones are already there. */
final class Replies implements Client {
    private static final Runnable NOTHING = () -> {};

    private final MessageReader in;
    private final MessageWriter out;
    private final LateCounts lateCounts;
    private final Supplier<Zone> timeZone;
    private final IntSupplier backendPid;
    private final boolean wantsTickets;
    private Optional<QueryTicket> brought = Optional.empty();
    private boolean rowsAreWaiting;
    private Repeats repeats = Repeats.NONE;
    private Runnable drainEncoder = NOTHING;
    private Optional<Rows> returned = Optional.empty();
    private Consumer<List<Column>> returnCheck = _ -> {};
    private volatile Rows sending;
    private final AtomicLong batchesSent = new AtomicLong();

    Replies(
            MessageReader in,
            MessageWriter out,
            Supplier<Zone> timeZone,
            IntSupplier backendPid,
            boolean wantsTickets) {
        this.wantsTickets = wantsTickets;
        this.timeZone = timeZone;
        this.backendPid = backendPid;
        this.in = in;
        this.out = out;
        this.lateCounts = new LateCounts(out);
    }

    void describe(List<Column> columns, FormatCodes formats) {
        new RowEncoder(out, columns, formats, Zone.UTC).describe();
    }

    void noData() {
        out.begin('n').end();
    }

    /** Returns how many were sent. Fewer than the limit means that the result is final, or has paused. */
    long sendRows(Rows rows, FormatCodes formats, long limit) {
        Zone zone = timeZone.get();
        ParallelEncoder encoder = encoder(rows, writer -> new RowEncoder(writer, rows.columns(), formats, zone)::write);
        return send(rows, limit, encoder, batch -> {
            RowEncoding encoding = rows.encoding().orElse(null);
            if (encoding == null) {
                encoder.write(batch);
            } else if (encoding.isAllText()
                    && (formats.toList().contains(true) || !encoding.zone().equals(zone.saved()))) {
                encoder.write(EncodedRows.decode(batch, rows.columns(), Zone.ofSaved(encoding.zone())));
            } else {
                encoder.drain();
                EncodedRows.write(batch, out);
            }
        });
    }

    private ParallelEncoder encoder(Rows rows, Function<MessageWriter, Consumer<Batch>> encoders) {
        return new ParallelEncoder(out, rows.columns(), encoders.apply(out), encoders, ParallelEncoder.spareParts());
    }

    @Override
    public boolean wantsTickets() {
        return wantsTickets;
    }

    @Override
    public void ticket(QueryTicket ticket, Recurrence recurrence) {
        if (ticket.isSigned()) {
            new Memento.ReadBegun(ticket, recurrence, backendPid.getAsInt()).write(out);
        }
    }

    @Override
    public Optional<QueryTicket> takeTicket() {
        Optional<QueryTicket> taken = brought;
        brought = Optional.empty();
        return taken;
    }

    void bring(QueryTicket ticket) {
        brought = Optional.of(ticket.fromOutside());
    }

    /** From any thread: the result that is being sent. */
    Optional<Rows> sending() {
        return Optional.ofNullable(sending);
    }

    /** From any thread: what the row that is on its way takes, beside its batch. */
    long bufferBytes() {
        return out.heldBytes();
    }

    long batchesSent() {
        return batchesSent.get();
    }

    /** @param writer gives the encoder those batches that are not encoded yet */
    private long send(Rows rows, long limit, ParallelEncoder encoder, Consumer<Batch> writer) {
        sending = rows;
        drainEncoder = encoder::drain;
        try {
            return rows.deliver(
                    limit,
                    batch -> {
                        writer.accept(batch);
                        rowsAreWaiting = true;
                        batchesSent.incrementAndGet();
                    },
                    encoder::drain);
        } catch (SqlException failure) {
            encoder.drain();
            throw failure;
        } finally {
            encoder.close();
            drainEncoder = NOTHING;
            sending = null;
        }
    }

    /** The label "final" for a query, and "saved" for a write. */
    void complete(String tag) {
        lateCounts.writeTag(tag);
    }

    /** For the statement that is about to run. */
    void offer(Repeats ofStatement) {
        repeats = ofStatement;
    }

    @Override
    public Repeats repeats() {
        return repeats;
    }

    LateCounts lateCounts() {
        return lateCounts;
    }

    @Override
    public boolean takesCountLater(LongSupplier count) {
        return lateCounts.take(count);
    }

    /** Flushes for rows alone: a packet with only a description would wake the client for nothing. */
    @Override
    public void flushRows() {
        if (rowsAreWaiting) {
            flush();
        }
    }

    @Override
    public void flush() {
        drainEncoder.run();
        rowsAreWaiting = false;
        out.flush();
    }

    @Override
    public void notice(String message) {
        notice("NOTICE", "00000", message);
    }

    @Override
    public void warn(SqlState state, String message) {
        notice("WARNING", state.code(), message);
    }

    @Override
    public void progress(String sentence) {
        notice("NOTICE", PROGRESS, sentence);
        flush();
    }

    @Override
    public void bounds(BoundsReport report) {
        notice("NOTICE", BOUNDS, report.json());
        flush();
    }

    private void notice(String severity, String state, String message) {
        drainEncoder.run();
        out.begin('N').int8('S').string(severity).int8('V').string(severity);
        out.int8('C').string(state).int8('M').string(message).int8(0).end();
    }

    @Override
    public long lastHeardNanos() {
        return in.lastHeardNanos();
    }

    @Override
    public boolean hasGone() {
        return in.isDisconnected();
    }

    @Override
    public InputStream copyIn(int columns, boolean binary, Interruption interruption) {
        announceCopy('G', columns, binary);
        out.flush();
        return new CopyStream(in, interruption);
    }

    @Override
    public long copyOut(Rows rows, CopyFormat format) {
        if (format.binary()) {
            return copyOutBinary(rows);
        }
        List<Column> columns = rows.columns();
        Zone zone = timeZone.get();
        RecordWriter records = new RecordWriter(format);
        announceCopy('H', columns.size(), false);
        if (format.header()) {
            byte[][] names = columns.stream()
                    .map(column -> column.name().getBytes(StandardCharsets.UTF_8))
                    .toArray(byte[][]::new);
            out.begin('d').bytes(records.line(names)).end();
        }
        Function<MessageWriter, Consumer<Batch>> encoders =
                writer -> new CopyLines(writer, columns, format, zone)::write;
        ParallelEncoder lines = encoder(rows, encoders);
        long sent = send(rows, Long.MAX_VALUE, lines, batch -> {
            if (rows.encoding().isPresent()) {
                lines.drain();
                EncodedRows.write(batch, out);
            } else if (format.encoding().equals(StandardCharsets.UTF_8)) {
                lines.write(batch);
            } else {
                // A character may have no place in the encoding, and the lines before it are still sent.
                lines.writeHere(batch);
            }
        });
        out.begin('c').end();
        return sent;
    }

    private long copyOutBinary(Rows rows) {
        announceCopy('H', rows.columns().size(), true);
        RowEncoder first = RowEncoder.forBinaryCopy(out, rows.columns(), true);
        ParallelEncoder encoder = new ParallelEncoder(
                out,
                rows.columns(),
                first::write,
                writer -> RowEncoder.forBinaryCopy(writer, rows.columns(), false)::write,
                ParallelEncoder.spareParts());
        long sent = send(rows, Long.MAX_VALUE, encoder, encoder::write);
        first.endBinaryCopy();
        out.begin('c').end();
        return sent;
    }

    private void announceCopy(char type, int columns, boolean binary) {
        int format = binary ? 1 : 0;
        out.begin(type).int8(format).int16(columns);
        for (int i = 0; i < columns; i++) {
            out.int16(format);
        }
        out.end();
    }

    /** For the statement that is about to run. */
    void checkReturnedBy(Consumer<List<Column>> check) {
        returnCheck = check;
    }

    @Override
    public void willReturn(List<Column> columns) {
        returnCheck.accept(columns);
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
