package dev.tideline.acceptance.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.exception.ScramException;
import dev.tideline.server.wire.MessageReader;
import dev.tideline.server.wire.MessageWriter;
import dev.tideline.server.wire.WireMessage;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;

/** A client that sends a statement in the extended protocol, and keeps back the Sync that commits it. */
final class WithheldSync {
    private static final int PROTOCOL_3 = 3 << 16;

    private final Socket socket;
    private final MessageReader in;
    private final MessageWriter out;

    WithheldSync(String url, String sql) throws IOException, ScramException {
        URI uri = URI.create(url);
        socket = new Socket(uri.getHost(), uri.getPort());
        in = new MessageReader(socket);
        out = new MessageWriter(socket.getOutputStream());
        String[] login = uri.getUserInfo().split(":");
        logIn(login[0], login[1]);
        out.begin('P').string("").string(sql).int16(0).end();
        out.begin('B').string("").string("").int16(0).int16(0).int16(0).end();
        out.begin('E').string("").int32(0).end().flush();
    }

    /** Hangs up afterwards, and returns the SQLSTATE or the command's tag. */
    String sync() throws IOException {
        try (socket) {
            out.begin('S').end().flush();
            WireMessage end = await("CE");
            String text = new String(end.rest(), UTF_8);
            return end.type() == 'C'
                    ? text.trim()
                    : text.substring(text.indexOf("\0C") + 2).substring(0, 5);
        }
    }

    private void logIn(String user, String password) throws IOException, ScramException {
        byte[] parameters = ("user\0" + user + "\0\0").getBytes(UTF_8);
        socket.getOutputStream()
                .write(ByteBuffer.allocate(8 + parameters.length)
                        .putInt(8 + parameters.length)
                        .putInt(PROTOCOL_3)
                        .put(parameters)
                        .array());
        await("R");
        ScramClient scram = ScramClient.builder()
                .advertisedMechanisms(List.of("SCRAM-SHA-256"))
                .username(user)
                .password(password.toCharArray())
                .build();
        byte[] first = scram.clientFirstMessage().toString().getBytes(UTF_8);
        out.begin('p')
                .string("SCRAM-SHA-256")
                .int32(first.length)
                .bytes(first)
                .end()
                .flush();
        WireMessage challenge = await("R");
        challenge.int32();
        scram.serverFirstMessage(new String(challenge.rest(), UTF_8));
        out.begin('p')
                .bytes(scram.clientFinalMessage().toString().getBytes(UTF_8))
                .end()
                .flush();
        await("Z");
    }

    private WireMessage await(String types) throws IOException {
        WireMessage message = in.next();
        while (types.indexOf(message.type()) < 0) {
            message = in.next();
        }
        return message;
    }
}
