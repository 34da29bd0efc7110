package dev.tideline.server.handover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.state.Tip;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.session.RowEncoding;
import dev.tideline.sql.Planner.Parameter;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class TicketSealTest {
    private static final Instant NOW = Instant.parse("2027-01-08T12:00:00Z");
    private static final TicketSeal SEAL = new TicketSeal(7, new Tip(9, 1234, 5, Position.EMPTY));
    private static final PortableStatement READ = read(1, List.of(), "SELECT $1", 1);
    private static final QueryTicket TICKET =
            SEAL.sign(new QueryTicket(ReadBasis.fresh(NOW, NOW).at(9), List.of(1, 2), ""), READ);

    @Test
    void itHoldsForADay() {
        SEAL.check(TICKET, READ, NOW.plus(TicketSeal.LIFETIME));
        assertRefused(
                SqlState.UNREACHABLE,
                () -> SEAL.check(TICKET, READ, NOW.plus(TicketSeal.LIFETIME).plusSeconds(1)));
    }

    @Test
    void itIsOfNoUseForAnotherUserStatementValueOrSetting() {
        for (PortableStatement other : List.of(
                read(2, List.of(), "SELECT $1", 1),
                read(1, List.of("TimeZone", "Europe/London"), "SELECT $1", 1),
                read(1, List.of(), "SELECT -$1", 1),
                read(1, List.of(), "SELECT $1", 2))) {
            assertRefused(SqlState.NO_PRIVILEGE, () -> SEAL.check(TICKET, other, NOW));
        }
    }

    @Test
    void itCannotBeAlteredNorUsedInAnotherHistory() {
        QueryTicket earlier = new QueryTicket(TICKET.basis().at(8), TICKET.standbys(), TICKET.signature());
        assertRefused(SqlState.NO_PRIVILEGE, () -> SEAL.check(earlier, READ, NOW));
        TicketSeal forked = new TicketSeal(7, new Tip(9, 1235, 5, Position.EMPTY));
        assertRefused(SqlState.NO_PRIVILEGE, () -> forked.check(TICKET, READ, NOW));
    }

    private static PortableStatement read(long user, List<String> settings, String text, long value) {
        return new PortableStatement(
                "ann",
                user,
                settings,
                text,
                List.of(new Parameter(Type.BIGINT, value)),
                new RowEncoding(List.of(), "UTC"),
                "",
                Optional.empty());
    }

    private static void assertRefused(SqlState state, ThrowingCallable check) {
        assertThatThrownBy(check)
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.state()).isEqualTo(state));
    }
}
