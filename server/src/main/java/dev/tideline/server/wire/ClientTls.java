package dev.tideline.server.wire;

import com.ongres.scram.common.util.TlsServerEndpoint;
import dev.tideline.transport.tls.Credentials;
import dev.tideline.transport.tls.Identity;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Optional;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** TLS on the SQL port. */
public final class ClientTls {
    private final SSLSocketFactory sockets;
    private final Optional<byte[]> certificateHash;

    public ClientTls(Identity identity) {
        this.sockets = identity.context().getSocketFactory();
        this.certificateHash = hash(identity.certificate());
    }

    /** What a login can be bound to. */
    Optional<byte[]> certificateHash() {
        return certificateHash;
    }

    Socket encrypt(Socket plain) throws IOException {
        SSLSocket socket = (SSLSocket) sockets.createSocket(plain, null, true);
        socket.setEnabledProtocols(new String[] {Credentials.PROTOCOL});
        socket.startHandshake();
        return socket;
    }

    public static Optional<byte[]> hash(X509Certificate certificate) {
        try {
            return Optional.of(TlsServerEndpoint.getChannelBindingHash(certificate));
        } catch (GeneralSecurityException _) {
            // RFC 5929 names no hash for some kinds of signature.
            return Optional.empty();
        }
    }
}
