package dev.tideline.server.handover;

import dev.tideline.catalog.state.Tip;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.server.handover.HandoverMessage.RunNews;
import dev.tideline.server.handover.HandoverMessage.RunOpened;
import dev.tideline.server.handover.HandoverMessage.StartRun;
import dev.tideline.server.resume.DeliveredRows;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.resume.Recurrence;
import dev.tideline.server.session.RowEncoding;
import dev.tideline.server.wire.EncodedRows;
import dev.tideline.server.wire.RowPages;
import dev.tideline.sql.Statement;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;

/** A gateway first relays rows when it is slow, and can then least afford to load classes and compile loops. */
final class HandoverWarmUp {
    private static final int ROWS = 1000;
    private static final int BATCHES = 20;

    private HandoverWarmUp() {}

    static void run(Path folder) {
        List<Column> columns = List.of(new Column("k", Type.BIGINT, false));
        RowEncoding text = new RowEncoding(List.of(), "UTC");
        PortableRead read = new PortableRead("", 0, List.of(), "", List.of(), text);
        QueryTicket ticket =
                new TicketSeal(1, Tip.NONE).sign(new QueryTicket(new ReadBasis(0, 0, 0, 0), List.of(), ""), read);
        for (HandoverMessage message : List.of(
                new StartRun(0, read, ticket, false, 0),
                new RunNews(0, 0, new RunOpened(columns, ticket, Recurrence.SAME_ROWS)))) {
            HandoverMessage.CODEC.decode(HandoverMessage.CODEC.encode(message));
        }
        Batch batch = Batch.ofRows(
                List.of(Type.BIGINT),
                LongStream.range(0, ROWS).mapToObj(k -> List.of(k * k * k)).toList());
        for (int i = 0; i < BATCHES; i++) {
            try (DeliveredRows delivered = new DeliveredRows(Recurrence.SAME_ROWS, folder)) {
                RowPages pages = new RowPages(
                        columns, text, new Statement.Empty(), page -> EncodedRows.admitted(page, delivered));
                pages.write(batch);
                pages.flush();
            }
        }
    }
}
