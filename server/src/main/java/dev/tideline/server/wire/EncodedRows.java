package dev.tideline.server.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import dev.tideline.server.resume.DeliveredRows;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows that another node has encoded. They travel as a batch of one column whose values are whole messages, so portals and
 * cursors count and cut them like any others.
 */
public final class EncodedRows {
    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    private static final int PAGE_BYTES = 1 << 16;
    private static final Batch NONE = new Batch(0, List.of());

    private EncodedRows() {}

    /** Those of a page from {@link RowPages} that are to be delivered now. */
    public static Batch admitted(byte[] page, DeliveredRows delivered) {
        Dictionary messages = cut(page);
        int[] offsets = messages.offsets();
        int[] admitted = new int[messages.size()];
        int count = 0;
        for (int row = 0; row < admitted.length; row++) {
            if (delivered.admit(page, offsets[row], offsets[row + 1] - offsets[row])) {
                admitted[count++] = row;
            }
        }
        return new Batch(count, List.of(new TextVector(admitted, messages, null, count)));
    }

    public static Batch all(byte[] page) {
        Dictionary messages = cut(page);
        return new Batch(messages.size(), List.of(TextVector.oneForEachRow(messages, null)));
    }

    /** Some of the rows that were held back and may now go. It has none if there are none. */
    public static Batch released(DeliveredRows delivered) {
        byte[] row = delivered.release();
        if (row == null) {
            return NONE;
        }
        ByteArrayOutputStream page = new ByteArrayOutputStream();
        for (; row != null; row = page.size() < PAGE_BYTES ? delivered.release() : null) {
            page.writeBytes(row);
        }
        return all(page.toByteArray());
    }

    /** Copies each stretch of rows at once. */
    static void write(Batch rows, MessageWriter out) {
        TextVector messages = (TextVector) rows.column(0);
        int[] codes = messages.codes();
        int[] offsets = messages.dictionary().offsets();
        for (int first = 0, end; first < rows.size(); first = end) {
            end = first + 1;
            while (end < rows.size() && codes[end] == codes[end - 1] + 1) {
                end++;
            }
            int from = offsets[codes[first]];
            out.messages(messages.dictionary().bytes(), from, offsets[codes[end - 1] + 1] - from);
        }
    }

    /** The values of DataRows that are all text, for the console, or a FETCH that wants another form than its cursor's. */
    public static Batch decode(Batch rows, List<Column> columns, Zone zone) {
        TextVector messages = (TextVector) rows.column(0);
        Dictionary page = messages.dictionary();
        Zone reading = zone.with(zone.style().asShown());
        List<List<@Nullable Object>> decoded = new ArrayList<>();
        for (int row = 0; row < rows.size(); row++) {
            Cancellation.check();
            int code = messages.codes()[row];
            int body = page.offsets()[code] + HEADER_BYTES + Short.BYTES;
            WireMessage message =
                    new WireMessage('D', Arrays.copyOfRange(page.bytes(), body, page.offsets()[code + 1]));
            List<@Nullable Object> values = new ArrayList<>();
            for (Column column : columns) {
                String text = message.textValue();
                values.add(text == null ? null : ValueText.parse(column.type(), text, reading));
            }
            decoded.add(values);
        }
        return Batch.ofRows(columns.stream().map(Column::type).toList(), decoded);
    }

    private static Dictionary cut(byte[] page) {
        int[] offsets = new int[page.length / 32 + 2];
        int count = 0;
        for (int at = 0; at < page.length; ) {
            at += 1 + (int) WireMessage.INT.get(page, at + 1);
            if (++count == offsets.length) {
                offsets = Arrays.copyOf(offsets, 2 * count);
            }
            offsets[count] = at;
        }
        return new Dictionary(page, offsets, count);
    }
}
