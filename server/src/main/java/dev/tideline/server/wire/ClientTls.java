package dev.tideline.server.wire;

import com.ongres.scram.common.util.TlsServerEndpoint;
import dev.tideline.transport.tls.Credentials;
import dev.tideline.transport.tls.Identity;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Optional;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** TLS on the SQL port. */
public final class ClientTls {
    private static final String APPLICATION_PROTOCOL = "postgresql";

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
        return handshake(plain, InputStream.nullInputStream());
    }

    /** For a client that did not ask first. It must name our protocol, so that one who meant another service is turned away. */
    Socket encryptDirectly(Socket plain, InputStream consumed) throws IOException {
        SSLSocket socket = handshake(plain, consumed);
        if (!APPLICATION_PROTOCOL.equals(socket.getApplicationProtocol())) {
            socket.close();
            throw new IOException("A client began with TLS, and did not ask for the protocol " + APPLICATION_PROTOCOL);
        }
        return socket;
    }

    private SSLSocket handshake(Socket plain, InputStream consumed) throws IOException {
        SSLSocket socket = (SSLSocket) sockets.createSocket(plain, consumed, true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setProtocols(new String[] {Credentials.PROTOCOL});
        parameters.setApplicationProtocols(new String[] {APPLICATION_PROTOCOL});
        socket.setSSLParameters(parameters);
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
