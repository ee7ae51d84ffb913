package gateway

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// checkHost stops DNS rebinding. A web page can point its own name at this server, and
// the visitor's browser would then let it read our replies. Such a request still carries
// that name as its Host. No stranger can repoint an IP address or localhost.
func (s Server) checkHost(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := hostName(r.Host)
		_, notAddress := netip.ParseAddr(name)
		// A browser always sends a Host, so a request without one is no danger.
		if notAddress == nil || name == "" || name == "localhost" || anyCovers(s.Hosts, name) || anyCovers(certifiedNames(s.TLS), name) {
			h.ServeHTTP(w, r)
			return
		}
		refuse(w, r, http.StatusForbidden, fmt.Sprintf("this server does not answer to the name %q; its operator can allow that with --allow-host", name))
	})
}

// hostName strips the port, and what else makes no difference to a name.
func hostName(host string) string {
	return strings.ToLower(strings.TrimSuffix((&url.URL{Host: host}).Hostname(), "."))
}

func anyCovers(allowed []string, name string) bool {
	return slices.ContainsFunc(allowed, func(a string) bool { return covers(hostName(a), name) })
}

// covers reports whether a name is an allowed one. As in a certificate, a leading star stands for exactly one label.
func covers(allowed, name string) bool {
	label, domain, _ := strings.Cut(name, ".")
	return allowed == name || label != "" && domain != "" && allowed == "*."+domain
}
