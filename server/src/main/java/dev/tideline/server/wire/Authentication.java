package dev.tideline.server.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.Logins;
import dev.tideline.server.access.Verifier;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Optional;

/** The login, in the PostgreSQL protocol. */
final class Authentication {
    private static final int OK = 0;
    private static final int CLEAR_PASSWORD = 3;
    private static final int SASL = 10;
    private static final int SASL_CONTINUE = 11;
    private static final int SASL_FINAL = 12;

    private final Logins logins;
    private final Optional<byte[]> certificateHash;

    Authentication(Logins logins, Optional<byte[]> certificateHash) {
        this.logins = logins;
        this.certificateHash = certificateHash;
    }

    Account admit(String user, InetAddress from, MessageReader in, MessageWriter out, LoginClock clock)
            throws IOException {
        if (user == null || user.isEmpty()) {
            throw new SqlException(SqlState.INVALID_AUTHORIZATION, "no user name was given");
        }
        return logins.recorded(
                user,
                from,
                "SQL",
                () -> Cancellation.call(clock, () -> logIn(user, from, () -> clock.await(() -> response(in)), out)));
    }

    /** Records it, and gives it back to be thrown. */
    SqlException refused(Account account, SqlException refusal) {
        logins.recordRefusal(account, "SQL", refusal);
        return refusal;
    }

    private Account logIn(String user, InetAddress from, LoginClock.Read<WireMessage> in, MessageWriter out)
            throws IOException {
        Account account = logins.builtIn();
        if (!logins.needsNoPassword(user, from)) {
            Logins.Challenge challenge = logins.challenge(user, from);
            if (challenge.asksDirectory()) {
                out.begin('R').int32(CLEAR_PASSWORD).end().flush();
                Account person = logins.askDirectory(user, in.fromClient().string(), from, "SQL", false)
                        .orElseThrow(() -> wrongPassword(user));
                out.begin('R').int32(OK).end();
                return person;
            }
            Optional<String> proof = exchangeProofs(challenge.verifier(), in, out);
            // The client learns nothing until its turn has come.
            if (!logins.attempt(user, from, "SQL", proof::isPresent)) {
                throw wrongPassword(user);
            }
            out.begin('R').int32(SASL_FINAL).bytes(proof.get().getBytes(UTF_8)).end();
            account = logins.admitted(challenge.account());
        }
        out.begin('R').int32(OK).end();
        return account;
    }

    private static SqlException wrongPassword(String user) {
        return new SqlException(SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + user + "\"");
    }

    /** Returns this node's proof, not yet sent, if the client's was right. */
    private Optional<String> exchangeProofs(Verifier verifier, LoginClock.Read<WireMessage> in, MessageWriter out)
            throws IOException {
        out.begin('R').int32(SASL);
        Scram.mechanisms(certificateHash).forEach(out::string);
        out.int8(0).end().flush();
        WireMessage first = in.fromClient();
        String mechanism = first.string();
        String greeting = first.value() instanceof byte[] bytes ? WireMessage.utf8(bytes) : "";
        Scram scram = new Scram(verifier, certificateHash, mechanism, greeting);
        out.begin('R')
                .int32(SASL_CONTINUE)
                .bytes(scram.challenge().getBytes(UTF_8))
                .end()
                .flush();
        return scram.verify(WireMessage.utf8(in.fromClient().rest()));
    }

    private static WireMessage response(MessageReader in) throws IOException {
        WireMessage message = in.nextInHandshake(true);
        if (message.type() != 'p') {
            throw new SqlException(SqlState.PROTOCOL_VIOLATION, "expected a password message");
        }
        return message;
    }
}
