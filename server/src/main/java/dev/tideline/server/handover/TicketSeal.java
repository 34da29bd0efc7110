package dev.tideline.server.handover;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.catalog.state.Tip;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.wire.Codec;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.ReadBasis;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Signs a ticket for one user, statement and set of settings. The key is the catalog's identity and the hash of its
 * history up to the snapshot: every node that could resume the read knows it, and a catalog that has been overridden
 * since has another. Its secrecy rests on the hash and the leadership, since clients are told half of the identity.
 */
final class TicketSeal {
    static final Duration LIFETIME = Duration.ofHours(24);

    private static final String ALGORITHM = "HmacSHA256";

    private record Sealed(PortableStatement read, ReadBasis basis, List<Integer> standbys) {}

    private static final Codec<Sealed> CONTENT = Codec.of(Sealed.class);

    private final SecretKeySpec key;

    TicketSeal(long identity, Tip snapshot) {
        this.key = new SecretKeySpec(
                ByteBuffer.allocate(3 * Long.BYTES)
                        .putLong(identity)
                        .putLong(snapshot.hash())
                        .putLong(snapshot.leader())
                        .array(),
                ALGORITHM);
    }

    QueryTicket sign(QueryTicket ticket, PortableStatement read) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            byte[] signature = mac.doFinal(CONTENT.encode(new Sealed(read, ticket.basis(), ticket.standbys())));
            return new QueryTicket(
                    ticket.basis(), ticket.standbys(), Base64.getEncoder().encodeToString(signature));
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    void check(QueryTicket ticket, PortableStatement read, Instant now) {
        byte[] expected = sign(ticket, read).signature().getBytes(UTF_8);
        if (!MessageDigest.isEqual(expected, ticket.signature().getBytes(UTF_8))) {
            throw new SqlException(
                    SqlState.NO_PRIVILEGE, "This ticket was not issued for this user, statement and settings.");
        }
        if (now.isAfter(ticket.basis().statementStart().plus(LIFETIME))) {
            throw new SqlException(SqlState.UNREACHABLE, "The query's ticket has expired. Run it again.");
        }
    }
}
