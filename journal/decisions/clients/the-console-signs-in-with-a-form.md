# The console signs in with a form, and a link runs nothing

Status: current

In short: the form hands the password to the browser's own Basic store; a link's text is in the fragment, and is only parsed.

The browser's dialog could not say why a login failed, and a link that was opened before signing in had no page to wait on.

| option | why, or why not |
|---|---|
| **A form that tries the password, then gives it to the browser** | Chosen. Nodes keep no sessions, no script can read the password afterwards, and signing out works as before. |
| A signed token in a cookie | It needs a key that all nodes share. The catalog is the only place for one, and backups would carry it. |
| Sessions in the catalog | A commit for each sign-in, and no sign-in while there is no leader, which is when the Cluster page is wanted. |

A link holds its query after the `#`, which reaches no log. The node parses the text and refuses anything but queries and `SET`, so a write cannot hide below a screenful of blank lines.
The view is the link's last part: a chat program that cuts a link short could otherwise leave a valid query without its `WHERE`.

**A wrong guess.** We expected "wrong password" when a password is changed under an open page. The page came back with no message, as if no password had been sent. It now says that the user is signed out.
