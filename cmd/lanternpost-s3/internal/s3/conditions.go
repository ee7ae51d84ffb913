package s3

import (
	"slices"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// The front end takes an empty ETag for no condition, and a list of them for one ETag. So the gateway reads those headers itself.

// etags is the list in an If-Match or If-None-Match. It is nil only if the request lacks that header. An empty one matches nothing.
type etags []string

func etagsIn(c fiber.Ctx, header string) (list etags) {
	for name, line := range c.Request().Header.All() {
		if strings.EqualFold(string(name), header) {
			for tag := range strings.SplitSeq(string(line), ",") { // no ETag of the gateway's has a comma
				list = append(list, strings.TrimSpace(tag))
			}
		}
	}
	return list
}

// has reports whether the list matches an object's ETag. A weak tag counts only where HTTP says so, which is in If-None-Match.
func (list etags) has(etag string, weakly bool) bool {
	return slices.ContainsFunc(list, func(tag string) bool {
		if weakly {
			tag = strings.TrimPrefix(tag, "W/")
		}
		return backend.AreEtagsSame(tag, "*") || backend.AreEtagsSame(tag, etag)
	})
}

// preconditions are what a request asks of its object, or of the source of its copy.
type preconditions struct {
	match, noneMatch               etags
	modifiedSince, unmodifiedSince *time.Time
}

func preconditionsOf(c fiber.Ctx) preconditions {
	p := preconditions{match: etagsIn(c, "if-match"), noneMatch: etagsIn(c, "if-none-match")}
	p.modifiedSince, p.unmodifiedSince = utils.ParsePreconditionDateHeaders(c) // HTTP has a date that is not valid ignored
	return p
}

func sourcePreconditionsOf(c fiber.Ctx) preconditions {
	p := preconditions{match: etagsIn(c, copyHeader+"-if-match"), noneMatch: etagsIn(c, copyHeader+"-if-none-match")}
	p.modifiedSince, p.unmodifiedSince = utils.ParsePreconditionDateHeaders(c, utils.WithCopySource())
	return p
}

// against returns the preconditions as the front end can judge them for one ETag: each list is reduced to a tag that matches, or to one that does not.
func (p preconditions) against(etag string) backend.PreConditions {
	reduce := func(list etags, weakly bool) *string {
		if list == nil {
			return nil
		} else if list.has(etag, weakly) {
			return backend.TrimEtag(&etag)
		}
		return new("another")
	}
	return backend.PreConditions{IfMatch: reduce(p.match, false), IfNoneMatch: reduce(p.noneMatch, true), IfModSince: p.modifiedSince, IfUnmodeSince: p.unmodifiedSince}
}

// A condition judges the current version of an object, which is nil if there is none. It is never asked while that is unknown.
type condition func(current *record) error

// ofWrite returns the condition of a put, a copy or a completion, or nil if it has none.
func (p preconditions) ofWrite() condition {
	if p.match == nil && p.noneMatch == nil {
		return nil
	}
	whole := func(list etags) *string {
		if list == nil {
			return nil
		}
		return new(utils.TrimQuotes(strings.Join(list, ",")))
	}
	return func(current *record) error {
		switch exists, err := current != nil && !current.Marker, backend.ValidateObjectPutPreconditionHeaders(whole(p.match), whole(p.noneMatch)); {
		case err != nil:
			return err
		case p.noneMatch != nil && exists:
			return s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
		case p.match != nil && !exists:
			return s3err.GetAPIError(s3err.ErrNoSuchKey)
		case p.match != nil && !p.match.has(current.ETag, false):
			return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
		}
		return nil
	}
}
