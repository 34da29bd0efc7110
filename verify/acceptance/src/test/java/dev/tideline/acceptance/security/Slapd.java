package dev.tideline.acceptance.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldif.LDIFException;
import com.unboundid.util.ssl.SSLUtil;
import com.unboundid.util.ssl.TrustAllTrustManager;
import dev.tideline.acceptance.Finished;
import dev.tideline.cli.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** A throwaway OpenLDAP server on loopback, which takes a password only under TLS. */
final class Slapd implements AutoCloseable {
    static final String BASE = "dc=firm,dc=example";
    static final String ROOT = "cn=root," + BASE;
    static final String ROOT_PASSWORD = "root's-secret";

    private final Path folder;
    private final int port = freePort();
    private final int startTlsPort = freePort();
    private Process process;

    /** Its certificate is for that name, such as {@code IP:127.0.0.1}. */
    Slapd(Path folder, String name) throws IOException, InterruptedException {
        this.folder = Files.createDirectories(folder);
        Finished made = Finished.run(
                "",
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-days",
                "2",
                "-subj",
                "/CN=directory",
                "-addext",
                "subjectAltName=" + name,
                "-keyout",
                folder + "/key.pem",
                "-out",
                folder + "/certificate.pem");
        assertThat(made.exitCode()).as(made.errors()).isZero();
        Files.writeString(folder.resolve("slapd.conf"), """
                include /etc/ldap/schema/core.schema
                include /etc/ldap/schema/cosine.schema
                include /etc/ldap/schema/nis.schema
                include /etc/ldap/schema/inetorgperson.schema
                modulepath /usr/lib/ldap
                moduleload back_mdb
                allow bind_anon_dn
                TLSCertificateFile FOLDER/certificate.pem
                TLSCertificateKeyFile FOLDER/key.pem
                security simple_bind=128
                database mdb
                directory FOLDER
                dbnosync
                suffix "%s"
                rootdn "%s"
                rootpw "%s"
                access to attrs=userPassword by * auth
                access to * by users read
                """.formatted(BASE, ROOT, ROOT_PASSWORD)
                .replace("FOLDER", folder.toString()));
        process = launch();
        add("dn: " + BASE, "objectClass: dcObject", "objectClass: organization", "dc: firm", "o: Firm");
    }

    String url() {
        return "ldaps://127.0.0.1:" + port;
    }

    String startTlsUrl() {
        return "ldap://127.0.0.1:" + startTlsPort;
    }

    String authority() throws IOException {
        return Files.readString(folder.resolve("certificate.pem"));
    }

    static String person(String name) {
        return "uid=" + name + "," + BASE;
    }

    static String group(String name) {
        return "cn=" + name + "," + BASE;
    }

    /** The password is the name, then "-pw". */
    void hire(String name, String... groups) {
        add(
                "dn: " + person(name),
                "objectClass: inetOrgPerson",
                "uid: " + name,
                "cn: " + name,
                "sn: " + name,
                "mail: " + name + "@firm.example",
                "mail: " + name + "@old.example",
                "userPassword: " + name + "-pw");
        Stream.of(groups).forEach(group -> setMember(group, person(name), true));
    }

    /** Without an address, which could have only ASCII. The password is "pw". */
    void hireUnlisted(String name, String group) {
        add(
                "dn: " + person(name),
                "objectClass: inetOrgPerson",
                "uid: " + name,
                "cn: " + name,
                "sn: " + name,
                "userPassword: pw");
        setMember(group, person(name), true);
    }

    /** Makes so many new groups of one member. A search by anyone but the root gives at most 500 entries. */
    void addGroupsOf(String member, int count) {
        change(ldap -> {
            for (int number = 0; number < count; number++) {
                String name = "list" + number;
                ldap.add("dn: " + group(name), "objectClass: groupOfNames", "cn: " + name, "member: " + member);
            }
        });
    }

    void addGroup(String name) {
        add("dn: " + group(name), "objectClass: groupOfNames", "cn: " + name, "member: " + ROOT);
    }

    void setMember(String group, String member, boolean isMember) {
        change(ldap -> ldap.modify(
                group(group),
                new Modification(isMember ? ModificationType.ADD : ModificationType.DELETE, "member", member)));
    }

    void delete(String entry) {
        change(ldap -> ldap.delete(entry));
    }

    void restart() throws IOException, InterruptedException {
        process = launch();
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
    }

    private interface Change {
        void make(LDAPConnection ldap) throws LDAPException, LDIFException;
    }

    private void add(String... lines) {
        change(ldap -> ldap.add(lines));
    }

    private void change(Change change) {
        try (LDAPConnection ldap = new LDAPConnection(
                new SSLUtil(new TrustAllTrustManager()).createSSLSocketFactory(),
                "127.0.0.1",
                port,
                ROOT,
                ROOT_PASSWORD)) {
            change.make(ldap);
        } catch (LDAPException | LDIFException | GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private Process launch() throws IOException, InterruptedException {
        Process started = new ProcessBuilder(
                        "/usr/sbin/slapd", "-d", "0", "-f", folder + "/slapd.conf", "-h", url() + " " + startTlsUrl())
                .inheritIO()
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(started::destroy));
        while (!answers(port) || !answers(startTlsPort)) {
            assertThat(started.isAlive()).as("slapd runs").isTrue();
            Thread.sleep(50);
        }
        return started;
    }

    private static boolean answers(int port) {
        try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static int freePort() {
        return ThreadLocalRandom.current()
                .ints(15000, 16000)
                .filter(LocalCluster::isFree)
                .findFirst()
                .orElseThrow();
    }
}
