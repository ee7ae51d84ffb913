package s3

import (
	"net/http"

	"github.com/versity/versitygw/s3err"

	"lanternpost.org/lanternpost/internal/storage/home"
)

func errSecret(what string) error {
	return s3err.APIError{Code: "AccessDenied", Description: "This holds " + what + ", and whatever is saved here is public.", HTTPStatusCode: http.StatusForbidden}
}

// refuseSecrets fails if the name or the value of a field holds one of a home's secrets.
func refuseSecrets[T string | []byte](fields map[string]T) error {
	for name, text := range fields {
		if what := home.SecretIn([]byte(name + "=" + string(text))); what != "" {
			return errSecret(what)
		}
	}
	return nil
}
