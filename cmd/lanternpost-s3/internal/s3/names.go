package s3

import "lanternpost.org/lanternpost/internal/wire/shelf"

// afterAll, appended to a prefix, comes after every name that begins with that.
const afterAll = "\xff"

// nameOf returns the name of the block that has a stem.
func (g *gateway) nameOf(stem string) string {
	name, ok := g.shelved.Get(stem)
	if !ok {
		name = shelf.Name(g.blocks.Collection(), stem)
		g.shelved.Put(stem, name)
	}
	return name
}

func objectsOf(bucket string) string          { return shelf.Objects + bucket + "/" }
func uploadsOf(bucket string) string          { return shelf.Uploads + bucket + "/" }
func partsOf(id string) string                { return shelf.Parts + id + "/" }
func partStem(id string, number int32) string { return shelf.PartStem(id, int(number)) }

func (g *gateway) objectName(bucket, key string) string {
	return g.nameOf(shelf.ObjectStem(bucket, key))
}
func (g *gateway) partName(id string, number int32) string { return g.nameOf(partStem(id, number)) }
