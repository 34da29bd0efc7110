package dev.tideline.server.wire;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** Who may connect: user {@code tideline}, freely from this machine and with the password from any other. */
public final class Admission {
    private static final String USER = "tideline";
    private static final int OK = 0;
    private static final int SASL = 10;
    private static final int SASL_CONTINUE = 11;
    private static final int SASL_FINAL = 12;

    private final Optional<Scram> scram;
    private final boolean insecure;

    /** Without a password other machines are refused, unless {@code insecure} lets them all in. */
    public Admission(Optional<String> password, boolean insecure) {
        this.scram = password.map(Scram::new);
        this.insecure = insecure;
    }

    void admit(String user, InetAddress from, MessageReader in, MessageWriter out) throws IOException {
        if (!USER.equals(user)) {
            throw new SqlException(SqlState.INVALID_AUTHORIZATION, "There is no user \"" + user + "\". Use tideline.");
        }
        if (!from.isLoopbackAddress()) {
            if (scram.isPresent()) {
                checkPassword(scram.get(), in, out);
            } else if (!insecure) {
                throw new SqlException(
                        SqlState.INVALID_AUTHORIZATION,
                        "Clients on other machines need a password, and this node has none."
                                + " Start it with TIDELINE_PASSWORD set.");
            }
        }
        out.begin('R').int32(OK).end();
    }

    private static void checkPassword(Scram scram, MessageReader in, MessageWriter out) throws IOException {
        out.begin('R').int32(SASL).string(Scram.MECHANISM).int8(0).end().flush();
        Message first = response(in);
        byte[] greeting = first.string().equals(Scram.MECHANISM) ? first.value() : null;
        Scram.Exchange exchange = scram.new Exchange(greeting == null ? "" : Message.utf8(greeting));
        out.begin('R')
                .int32(SASL_CONTINUE)
                .bytes(exchange.challenge().getBytes(StandardCharsets.UTF_8))
                .end()
                .flush();
        String proof = exchange.verify(Message.utf8(response(in).rest()));
        out.begin('R')
                .int32(SASL_FINAL)
                .bytes(proof.getBytes(StandardCharsets.UTF_8))
                .end();
    }

    private static Message response(MessageReader in) throws IOException {
        Message message = in.nextInHandshake(true);
        if (message.type() != 'p') {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "expected a password message");
        }
        return message;
    }
}
