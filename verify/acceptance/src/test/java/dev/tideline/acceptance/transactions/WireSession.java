package dev.tideline.acceptance.transactions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** A client that hides nothing: it writes down tags, rows, the codes of errors and warnings, and each ReadyForQuery. */
public final class WireSession implements AutoCloseable {
    private static final int PROTOCOL_3 = 3 << 16;
    private static final int BYTES_AFTER_A_NAME = 18;

    private final Socket socket;
    private final DataInputStream in;
    private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
    private List<String> lastColumns = List.of();

    /** @param settings names and values, to send at the start */
    public WireSession(String url, String... settings) throws IOException {
        URI address = URI.create(url);
        socket = new Socket(address.getHost(), address.getPort());
        socket.setTcpNoDelay(true);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        Stream<String> who = Stream.of(
                "user", address.getUserInfo(), "database", address.getPath().substring(1));
        byte[] parameters = (Stream.concat(who, Stream.of(settings)).collect(joining("\0")) + "\0\0").getBytes(UTF_8);
        unsent.writeBytes(ByteBuffer.allocate(8)
                .putInt(8 + parameters.length)
                .putInt(PROTOCOL_3)
                .array());
        unsent.writeBytes(parameters);
        readUntil('Z');
    }

    /** One simple Query message. */
    public String query(String sql) throws IOException {
        send('Q', sql + "\0");
        return readUntil('Z');
    }

    /** The extended protocol: all the statements, and then one Sync. */
    String batch(String... statements) throws IOException {
        Stream.of(statements).forEach(this::execute);
        send('S', "");
        return readUntil('Z');
    }

    /** Returns at the statement's CommandComplete, with no Sync sent. */
    String executeAndFlush(String sql) throws IOException {
        execute(sql);
        send('H', "");
        return readUntil('C');
    }

    /** As some drivers end a statement: they close its portal and flush before the Sync. */
    String executeAndTidy(String sql) throws IOException {
        execute(sql);
        send('C', "P\0");
        send('H', "");
        send('S', "");
        return readUntil('Z');
    }

    /** Opens a named portal, and takes its first row. */
    public String openPortal(String name, String sql) throws IOException {
        bind(name, sql);
        return fetchOne(name);
    }

    public String fetchOne(String portal) throws IOException {
        send('E', portal + "\0\0\0\0\1");
        send('S', "");
        return readUntil('Z');
    }

    public String copy(String table, String data) throws IOException {
        send('Q', "COPY " + table + " FROM STDIN\0");
        send('d', data);
        send('c', "");
        return readUntil('Z');
    }

    /** Sends a message, and reads nothing. */
    public void post(char type, String body) throws IOException {
        send(type, body);
        unsent.writeTo(socket.getOutputStream());
        unsent.reset();
    }

    /** Returns once the first byte of a reply has come. */
    public void awaitReply() throws IOException {
        in.mark(1);
        in.readByte();
        in.reset();
    }

    public String awaitReady() throws IOException {
        return readUntil('Z');
    }

    String awaitError() throws IOException {
        return readUntil('E');
    }

    /** Without a goodbye, as when the client dies. */
    void hangUp() throws IOException {
        socket.close();
    }

    /** Has closing wait until the node's kernel knows of it. TCP may pace the hang-up that follows a large batch. */
    void lingerOnClose() throws IOException {
        socket.setSoLinger(true, 60);
    }

    @Override
    public void close() throws IOException {
        hangUp();
    }

    /** Like {@link #send}, for a Parse and a Bind. */
    void bind(String portal, String sql) {
        send('P', "\0" + sql + "\0\0\0");
        send('B', portal + "\0\0\0\0\0\0\0\0");
    }

    private void execute(String sql) {
        bind("", sql);
        send('E', "\0\0\0\0\0");
    }

    /** The message leaves when something is next read. */
    void send(char type, String body) {
        byte[] bytes = body.getBytes(UTF_8);
        unsent.writeBytes(
                ByteBuffer.allocate(5).put((byte) type).putInt(4 + bytes.length).array());
        unsent.writeBytes(bytes);
    }

    String readUntil(char last) throws IOException {
        unsent.writeTo(socket.getOutputStream());
        unsent.reset();
        List<String> heard = new ArrayList<>();
        for (char type = 0; type != last; ) {
            type = (char) in.readUnsignedByte();
            byte[] body = in.readNBytes(in.readInt() - 4);
            String text = new String(body, UTF_8);
            switch (type) {
                case 'C' -> heard.add(text.trim());
                case 'D' -> heard.add(row(ByteBuffer.wrap(body)));
                case 'E' -> heard.add("error " + code(text));
                case 'N' -> {
                    if (text.startsWith("SWARNING")) {
                        heard.add("warning " + code(text));
                    }
                }
                case 'T' -> lastColumns = columns(body);
                case 'Z' -> heard.add(text);
                default -> {}
            }
        }
        return String.join(", ", heard);
    }

    /** The names in the latest RowDescription. */
    List<String> lastColumns() {
        return lastColumns;
    }

    private static List<String> columns(byte[] description) {
        List<String> names = new ArrayList<>();
        for (int start = 2, end = 2; end < description.length; end++) {
            if (description[end] == 0) {
                names.add(new String(description, start, end - start, UTF_8));
                end += BYTES_AFTER_A_NAME;
                start = end + 1;
            }
        }
        return names;
    }

    private static String code(String fields) {
        return fields.substring(fields.indexOf("\0C") + 2).substring(0, 5);
    }

    private static String row(ByteBuffer message) {
        StringJoiner values = new StringJoiner("|", "(", ")");
        for (int left = message.getShort(); left > 0; left--) {
            int length = message.getInt();
            byte[] value = new byte[Math.max(0, length)];
            message.get(value);
            values.add(length < 0 ? "NULL" : new String(value, UTF_8));
        }
        return values.toString();
    }
}
