package dev.tideline.server.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.exception.ScramException;
import dev.tideline.server.access.Verifier;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What someone between the client and the node could try. */
class ScramTest {
    private static final Optional<byte[]> OURS = Optional.of(new byte[] {1, 2, 3});
    private static final Verifier VERIFIER = Verifier.of(Verifier.of("secret").encode());

    @Test
    void aProofMadeForAnotherCertificateIsRefused() throws ScramException {
        assertThat(logIn(Scram.mechanisms(OURS), OURS.get())).isPresent();
        assertThat(logIn(Scram.mechanisms(OURS), new byte[] {6, 6, 6})).isEmpty();
    }

    @Test
    void hidingTheOfferToBindIsNoticed() {
        assertThatThrownBy(() -> logIn(List.of("SCRAM-SHA-256"), new byte[] {6, 6, 6}))
                .hasMessageContaining("not one that was offered");
    }

    private static Optional<String> logIn(List<String> offered, byte[] certificateSeen) throws ScramException {
        ScramClient client = ScramClient.builder()
                .advertisedMechanisms(offered)
                .username("*")
                .password("secret".toCharArray())
                .channelBinding("tls-server-end-point", certificateSeen)
                .build();
        Scram server = new Scram(
                VERIFIER,
                OURS,
                client.getScramMechanism().getName(),
                client.clientFirstMessage().toString());
        client.serverFirstMessage(server.challenge());
        return server.verify(client.clientFinalMessage().toString());
    }
}
