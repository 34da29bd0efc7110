package dev.tideline.server.access;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.ExtendedResult;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPSearchException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.extensions.StartTLSExtendedRequest;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import com.unboundid.util.ssl.SSLSocketVerifier;
import dev.tideline.catalog.state.CompanyDirectory;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** One connection to the directory, always under TLS with a certificate that names its server. For one thread. */
final class LdapDirectory implements AutoCloseable {
    /** @param identity stays when the entry is renamed or moved, if the server has such a thing */
    record Person(String distinguishedName, String identity, List<String> posixNames) {}

    private static final int PATIENCE_MILLIS = 5000;

    /** RFC 4530's, Active Directory's and 389 Directory Server's. */
    private static final String[] IDENTITIES = {"entryUUID", "objectGUID", "nsUniqueId"};

    /** These say that the server cannot judge a password now. Any other refusal is of the person. */
    private static final Set<ResultCode> NOT_NOW =
            Set.of(ResultCode.BUSY, ResultCode.UNAVAILABLE, ResultCode.OTHER, ResultCode.OPERATIONS_ERROR);

    /** It is tried first, so that a silent server does not hold up every login and every look for leavers. */
    private static volatile String lastToAnswer = "";

    /** The library waits for ever for a server that takes the connection and then says nothing. */
    private static final class TimedHandshake extends SSLSocketVerifier {
        private final long dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PATIENCE_MILLIS);

        @Override
        public void verifySSLSocket(String host, int port, SSLSocket socket) throws LDAPException {
            Future<?> alarm = ForkJoinPool.commonPool()
                    .schedule(
                            () -> {
                                socket.close();
                                return socket;
                            },
                            dueNanos - System.nanoTime(),
                            TimeUnit.NANOSECONDS);
            try {
                new HostNameSSLSocketVerifier(true).verifySSLSocket(host, port, socket);
            } finally {
                alarm.cancel(false);
            }
        }
    }

    private final CompanyDirectory directory;
    private final LDAPConnection connection;

    /** The groups that each group is directly in. */
    private final Map<DN, List<DN>> above = new HashMap<>();

    private LdapDirectory(CompanyDirectory directory, LDAPConnection connection) {
        this.directory = directory;
        this.connection = connection;
    }

    /** With the first server that answers. Here and below, trouble with the directory is 58000. */
    static LdapDirectory open(CompanyDirectory directory) {
        SSLSocketFactory tls = tls(directory.authority());
        List<String> failures = new ArrayList<>();
        String lastGood = lastToAnswer;
        for (String url : directory.urls().stream()
                .sorted(Comparator.comparing(each -> !each.equals(lastGood)))
                .toList()) {
            try {
                LDAPConnection connection = connect(new LDAPURL(url), tls, directory);
                lastToAnswer = url;
                return new LdapDirectory(directory, connection);
            } catch (LDAPException e) {
                failures.add(url + ": " + e.getMessage());
            }
        }
        throw trouble(String.join("; ", failures));
    }

    static void check(CompanyDirectory directory) {
        open(directory).close();
    }

    /** Empty unless just one person has this name. A server also passes over spaces, by which someone could pose as another. */
    Optional<Person> find(String name) {
        return only(Filter.createEqualityFilter(directory.nameAttribute(), name))
                .filter(entry -> entry.hasAttribute(directory.nameAttribute())
                        && Stream.of(entry.getAttributeValues(directory.nameAttribute()))
                                .anyMatch(name::equalsIgnoreCase))
                .map(LdapDirectory::personOf);
    }

    /** Under any new name, and never a later person of the same name. Takes an empty identity if none is known yet. */
    Optional<Person> findAgain(String name, String identity) {
        Optional<Person> named = find(name)
                .filter(person -> identity.isEmpty() || person.identity().equals(identity));
        if (named.isPresent() || identity.isEmpty()) {
            return named;
        }
        byte[] value = HexFormat.of().parseHex(identity);
        return only(Filter.createORFilter(Stream.of(IDENTITIES)
                        .map(attribute -> Filter.createEqualityFilter(attribute, value))
                        .toList()))
                .map(LdapDirectory::personOf);
    }

    private Optional<SearchResultEntry> only(Filter wanted) {
        try {
            List<SearchResultEntry> found = search(
                    Filter.createANDFilter(wanted, Filter.create(directory.filter())),
                    Stream.concat(Stream.of(directory.nameAttribute(), "uid"), Stream.of(IDENTITIES))
                            .toArray(String[]::new));
            return found.size() == 1 ? Optional.of(found.getFirst()) : Optional.empty();
        } catch (LDAPException e) {
            throw trouble(e.getMessage());
        }
    }

    private static Person personOf(SearchResultEntry entry) {
        byte[] identity = Stream.of(IDENTITIES)
                .map(entry::getAttributeValueBytes)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> entry.getDN().getBytes(StandardCharsets.UTF_8));
        return new Person(
                entry.getDN(),
                HexFormat.of().formatHex(identity),
                entry.hasAttribute("uid") ? List.of(entry.getAttributeValues("uid")) : List.of());
    }

    /**
     * The ids of those of the groups that the person is in, at any depth. If it is in more than the server lists, a way up that
     * begins with an unlisted group is missed, unless that is one of these.
     */
    List<Long> groupsOf(Person person, Map<Long, String> linked) {
        try {
            Set<DN> reached = new HashSet<>();
            Deque<DN> pending = new ArrayDeque<>(groups(
                    Filter.createORFilter(Stream.concat(
                                    Stream.of(having(person.distinguishedName())),
                                    person.posixNames().stream()
                                            .map(name -> Filter.createEqualityFilter("memberUid", name)))
                            .toList()),
                    linked.values()));
            while (!pending.isEmpty()) {
                DN group = pending.pop();
                if (reached.add(group)) {
                    if (!above.containsKey(group)) {
                        above.put(group, groups(having(group.toString()), linked.values()));
                    }
                    pending.addAll(above.get(group));
                }
            }
            List<Long> ids = new ArrayList<>();
            for (Map.Entry<Long, String> group : linked.entrySet()) {
                if (reached.contains(new DN(group.getValue()))) {
                    ids.add(group.getKey());
                }
            }
            return ids;
        } catch (LDAPException e) {
            throw trouble(e.getMessage());
        }
    }

    /** Ask this last, since the connection is then the person's. To a server, an empty password is an anonymous login. */
    boolean accepts(Person person, String password) {
        try {
            return !password.isEmpty()
                    && connection
                            .bind(person.distinguishedName(), password)
                            .getResultCode()
                            .equals(ResultCode.SUCCESS);
        } catch (LDAPException e) {
            if (ResultCode.isClientSideResultCode(e.getResultCode()) || NOT_NOW.contains(e.getResultCode())) {
                throw trouble(e.getMessage());
            }
            return false;
        }
    }

    @Override
    public void close() {
        connection.close();
    }

    private static Filter having(String member) {
        return Filter.createORFilter(
                Filter.createEqualityFilter("member", member), Filter.createEqualityFilter("uniqueMember", member));
    }

    /** If they are more than the server gives, it asks of each linked group by itself too. */
    private List<DN> groups(Filter filter, Collection<String> linked) throws LDAPException {
        List<SearchResultEntry> found = new ArrayList<>();
        try {
            found.addAll(search(filter, SearchRequest.NO_ATTRIBUTES));
        } catch (LDAPSearchException cut) {
            if (!cut.getResultCode().equals(ResultCode.SIZE_LIMIT_EXCEEDED)) {
                throw cut;
            }
            found.addAll(Objects.requireNonNullElse(cut.getSearchEntries(), List.of()));
            for (String group : linked) {
                if (new DN(group).isDescendantOf(directory.base(), true)) {
                    Optional.ofNullable(connection.searchForEntry(
                                    group, SearchScope.BASE, filter, SearchRequest.NO_ATTRIBUTES))
                            .ifPresent(found::add);
                }
            }
        }
        List<DN> names = new ArrayList<>();
        for (SearchResultEntry entry : found) {
            names.add(entry.getParsedDN());
        }
        return names;
    }

    private List<SearchResultEntry> search(Filter filter, String... attributes) throws LDAPException {
        return Objects.requireNonNull(connection
                .search(directory.base(), SearchScope.SUB, filter, attributes)
                .getSearchEntries());
    }

    private static LDAPConnection connect(LDAPURL url, SSLSocketFactory tls, CompanyDirectory directory)
            throws LDAPException {
        LDAPConnectionOptions options = new LDAPConnectionOptions();
        options.setConnectTimeoutMillis(PATIENCE_MILLIS);
        options.setResponseTimeoutMillis(PATIENCE_MILLIS);
        options.setUseSynchronousMode(true);
        options.setSSLSocketVerifier(new TimedHandshake());
        boolean startsWithTls = url.getScheme().equals("ldaps");
        LDAPConnection connection = new LDAPConnection(startsWithTls ? tls : null, options);
        try {
            connection.connect(Objects.requireNonNull(url.getHost()), url.getPort());
            if (!startsWithTls) {
                ExtendedResult started = connection.processExtendedOperation(new StartTLSExtendedRequest(tls));
                if (!started.getResultCode().equals(ResultCode.SUCCESS)) {
                    throw new LDAPException(started);
                }
            }
            if (!directory.bindName().isEmpty()) {
                connection.bind(directory.bindName(), directory.bindPassword());
            }
            // Otherwise everyone would seem to have left.
            if (connection.getEntry(directory.base(), SearchRequest.NO_ATTRIBUTES) == null) {
                throw new LDAPException(ResultCode.NO_SUCH_OBJECT, "the base cannot be read");
            }
            return connection;
        } catch (LDAPException | RuntimeException e) {
            connection.close();
            throw e;
        }
    }

    private static SSLSocketFactory tls(String authority) {
        try {
            if (authority.isEmpty()) {
                return SSLContext.getDefault().getSocketFactory();
            }
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            for (Certificate certificate : CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(authority.getBytes(StandardCharsets.UTF_8)))) {
                trusted.setCertificateEntry(Integer.toString(trusted.size()), certificate);
            }
            TrustManagerFactory managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            managers.init(trusted);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, managers.getTrustManagers(), null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException | IOException e) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "The option authority must be the text of PEM certificates: " + e.getMessage());
        }
    }

    private static SqlException trouble(@Nullable String why) {
        return new SqlException(SqlState.UNREACHABLE, "The directory cannot be used. " + why);
    }
}
